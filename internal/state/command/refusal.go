package command

import (
	"bytes"
	"fmt"
	"time"
)

// SessionsCrowded is a proposer's refusal. Such a command has not run.
var SessionsCrowded = AppendError(nil, CodeTryAgain, "this user's client sessions have overloaded their share of the bound")

// RunnerBusy is a runner's refusal. Such a command has not run either.
var RunnerBusy = AppendError(nil, CodeTryAgain, "too many of this user's scripts are waiting, or their keys keep changing; the command did not run")

// RunnerOverloaded is a runner's refusal in an overload. Such a command has not run, and to offer it elsewhere would only add to that.
var RunnerOverloaded = AppendError(nil, CodeTryAgain, "overloaded with scripts; the command did not run")

// IsCrowded reports that a command was refused for what its own user's sessions
// hold, or its calls do. That says nothing about the replica that refused it.
func (r Reply) IsCrowded() bool {
	return bytes.Equal(r, SessionsCrowded) || bytes.Equal(r, RunnerBusy) || bytes.Equal(r, RunnerOverloaded)
}

// TextForeignSession ends a front end's refusal of a session that its client may not use.
const TextForeignSession = "has no permissions to use this client session: it belongs to a user who is unknown here, or who has other rights"

// IsForeignSession reports that refusal.
func (r Reply) IsForeignSession() bool {
	v, _, _ := r.Next()
	return r.Code() == CodeNoPerm && bytes.HasSuffix(v.Bytes, []byte(TextForeignSession))
}

// TenantHurried is a proposer's refusal for a tenant that has room, though perhaps not after what is in flight.
var TenantHurried = AppendError(nil, CodeTryAgain, "this tenant is making keys, holds or ids too fast for what is left of its share; the command did not run")

// IsHurried reports that a command was refused for what its own tenant has in flight. Like
// OOM, that says nothing about the replica, nor about the commands of other tenants.
func (r Reply) IsHurried() bool { return bytes.Equal(r, TenantHurried) }

const textTenantFull = "tenant '"

// TenantFull is a proposer's refusal for a tenant that has used its share.
func TenantFull(name string) Reply {
	return AppendError(nil, CodeOOM, textTenantFull+name+"' has no room for this in its share")
}

// IsForShare reports either refusal for a tenant's share. Neither means that the cluster is in trouble.
func (r Reply) IsForShare() bool {
	v, _, _ := r.Next()
	return r.Code() == CodeOOM && bytes.HasPrefix(v.Bytes, []byte(textTenantFull)) || r.IsHurried()
}

// HeldUp is the state machine's reply to a command with an id or a hold that comes too long after it was
// sent. Another try may have run meanwhile, and been forgotten.
var HeldUp = AppendError(nil, CodeTryAgain, "the command was held up for too long to tell whether it is a repeat; it did not run")

// IsHeldUp reports that reply.
func (r Reply) IsHeldUp() bool { return bytes.Equal(r, HeldUp) }

const (
	textTooLongLived = "ttl_ms is longer than this cluster allows: "
	textKeptTooLong  = "KEEP (keep_ms) is longer than this cluster allows: "
)

// TooLongLived is a proposer's refusal of an id or a hold that would live longer than a flag allows.
func TooLongLived(what, flag string, most time.Duration) Reply {
	return AppendError(nil, CodeErr, fmt.Sprintf("%s%s lives at most %d ms (%s)", textTooLongLived, what, most.Milliseconds(), flag))
}

// KeptTooLong is the same for the receipt of a TH.CLOSE.
func KeptTooLong(most time.Duration) Reply {
	return AppendError(nil, CodeErr, fmt.Sprintf("%sa receipt lives at most %d ms (--max-id-life)", textKeptTooLong, max(most.Milliseconds(), ReceiptLifeMs)))
}

// IsTooLongLived reports that a command was refused for the life of an id or a
// hold. Unlike other replies with ERR it is a proposer's, and no outcome.
func (r Reply) IsTooLongLived() bool {
	if r.Code() != CodeErr {
		return false
	}
	v, _, _ := r.Next()
	return bytes.HasPrefix(v.Bytes, []byte(textTooLongLived)) || bytes.HasPrefix(v.Bytes, []byte(textKeptTooLong))
}

// TopUpIDLife is the life of a top-up's id, unless its caller names one or the replicas allow less.
// Payment providers repeat a webhook for three days, and this is the most that replicas allow by default.
const TopUpIDLife = 7 * 24 * time.Hour

// LongestIDLifeMs returns the limit that an error's text names, if that refuses an id for its life.
func LongestIDLifeMs(text string) (ms int64, ok bool) {
	_, err := fmt.Sscanf(text, textTooLongLived+"an id lives at most %d ms", &ms)
	return ms, err == nil
}

// NeedsUpgrade is how a proposer of an earlier release refuses a command that its format does not have.
var NeedsUpgrade = AppendError(nil, CodeErr, "commands that are new in version 0.2 need format 8: finish this cluster's upgrade from version 0.1")

// MaxChecksWithSliding is the most that a hold with a sliding window may have, so that its record has room for every raise.
const MaxChecksWithSliding = 16

// TooManyWithSliding is a proposer's refusal of a hold with more.
var TooManyWithSliding = AppendError(nil, CodeErr, fmt.Sprintf("a hold with a sliding window may have at most %d checks", MaxChecksWithSliding))

// BreaksRule reports the replies with ERR that are a proposer's, and no outcome. Another proposer may take the command.
func (r Reply) BreaksRule() bool {
	return r.IsTooLongLived() || bytes.Equal(r, NeedsUpgrade) || bytes.Equal(r, NeedsFormat10) || bytes.Equal(r, TooManyWithSliding) ||
		bytes.Equal(r, WindowNeedsFormat11)
}

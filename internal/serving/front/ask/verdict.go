package ask

import (
	"cmp"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Verdict is the reply to one check, or to a settlement.
type Verdict struct {
	Granted bool
	// Left is a counter's balance, or what remains of a rate limit.
	Left int64
	// Only rate limits have these. RetryAfterMs is -1 if waiting cannot help.
	RetryAfterMs, ResetAfterMs int64
}

// ReadVerdict decodes the reply to a debit, take, window, reserve or settle.
func ReadVerdict(reply command.Reply) (Verdict, error) {
	if err := Failure(reply); err != nil {
		return Verdict{}, err
	}
	var fields [4]int64
	if ints, ok := reply.Ints(fields[:0]); !ok || len(ints) != 2 && len(ints) != 4 {
		return Verdict{}, unexpected(reply)
	}
	return Verdict{fields[0] == 1, fields[1], fields[2], fields[3]}, nil
}

// ReadAccountVerdict decodes the reply to a TH.CHARGE or a TH.BEGIN.
func ReadAccountVerdict(reply command.Reply) (account.Verdict, error) {
	v, ok := account.VerdictOf(reply)
	if !ok {
		return v, cmp.Or(Failure(reply), unexpected(reply))
	}
	return v, nil
}

// ReadSpent decodes the reply to a SPEND.
func ReadSpent(reply command.Reply) (command.Spent, error) {
	s, ok := reply.Spent()
	if !ok {
		return s, cmp.Or(Failure(reply), unexpected(reply))
	}
	return s, nil
}

// ReadAll splits the reply to a TH.ALL into the replies of its checks.
func ReadAll(reply command.Reply, checks int) (granted bool, parts []command.Reply, err error) {
	if err := Failure(reply); err != nil {
		return false, nil, err
	}
	head, rest, _ := reply.Next()
	if !reply.Valid() || head.Type != command.TypeArray || head.Int != int64(1+checks) {
		return false, nil, unexpected(reply)
	}
	overall, rest, _ := rest.Next()
	parts = make([]command.Reply, checks)
	for i := range parts {
		parts[i], rest, _ = rest.Split()
	}
	return overall.Int == 1, parts, nil
}

func unexpected(reply command.Reply) error {
	return &Error{command.CodeUnknown, "unexpected reply " + reply.String()}
}

// Wait is the time that a rate limit's client should be told: until it may try
// again if it was refused, else until the limit is whole again. It is rounded
// up to seconds, which is all that headers carry, so that a client that obeys
// does not come back too early.
func (v Verdict) Wait() time.Duration {
	ms := v.ResetAfterMs
	if v.RetryAfterMs > 0 {
		ms = v.RetryAfterMs
	}
	return time.Duration((min(ms, command.MaxPeriodMs)+999)/1000) * time.Second
}

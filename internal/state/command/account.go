package command

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
)

// A command on an account is one op of KindAccount, which stands alone. Package account makes and reads it. Here is
// only what decides its way: whose it is, what it needs, and whether it is dated. It needs format 10.
//
//	Key   the customer and a slash, which so decides its conflicts and its slot
//	Hold  the levels below, each with its slash, behind their length in one byte; the arguments; an arrival, if it has an id
//	N     an AccountVerb, plus AccountHasID
//
// The machine checks the rest of the path and the arguments, and answers ERR if they are wrong.

// AccountVerb says what such a command does. The values are part of the disk format.
type AccountVerb int64

const (
	VerbCharge AccountVerb = iota + 1
	VerbBegin
	VerbEnd
	VerbGrant
	VerbRefund
	VerbSet
	VerbGet
	VerbDelete
	// VerbPurge removes one record that a Listing has shown.
	VerbPurge
	verbsEnd
)

var verbNames = [verbsEnd]string{"", "th.charge", "th.begin", "th.end", "th.grant", "th.refund", "th.account", "th.account", "th.account", "th.purge"}

// String is the command's name in lower case.
func (v AccountVerb) String() string { return verbNames[v] }

const (
	// AccountHasID marks a command that ends in AccountArrivalBytes, which its sender leaves zero.
	AccountHasID        = 16
	AccountArrivalBytes = arrivalBytes

	// MaxLevelBytes is the longest level of a path, and the longest name of a tier.
	MaxLevelBytes = 64
	// maxAccountArgumentBytes is room for every option at once.
	maxAccountArgumentBytes = 640
)

// NeedsFormat10 stands for the refusal of an account or a tier by an edge of 0.3, or by a replica of 0.4 in format 9.
var NeedsFormat10 = AppendError(nil, CodeErr, "accounts and tiers need format 10: upgrade every replica and edge, and activate it")

// WindowNeedsFormat11 is a proposer's refusal of a try that says when it may run.
var WindowNeedsFormat11 = AppendError(nil, CodeErr, "WITHIN needs format 11: upgrade every replica and edge, and activate it")

// ErrFormat10 is NeedsFormat10 for a listing.
var ErrFormat10 = errors.New(NeedsFormat10.String())

// IsBelowFormat10 recognises that, also in the text that another process has sent.
func IsBelowFormat10(err error) bool { return err != nil && err.Error() == ErrFormat10.Error() }

// TextTierMissing begins the TRYAGAIN of an account whose tier has yet to be copied to its group. The tier's name follows.
const TextTierMissing = "this group has yet to get the tier "

// IsTierMissing reports that reply. Unlike others with TRYAGAIN it is an outcome, and those behind it in a session may have run.
func (r Reply) IsTierMissing() bool {
	v, _, _ := r.Next()
	return r.Code() == CodeTryAgain && bytes.HasPrefix(v.Bytes, []byte(TextTierMissing))
}

// Verb is for a valid op of KindAccount.
func (op *Op) Verb() AccountVerb { return AccountVerb(op.N &^ AccountHasID) }

// CustomerOf is the Key of a valid command of KindAccount that has no number, and decodes nothing else.
func CustomerOf(c Command) []byte { return c[2:][:c[1]] }

// AppendAccountName appends the path of such an op, and a slash. Users' prefixes are matched against that.
func (op *Op) AppendAccountName(dst []byte) []byte {
	return append(append(dst, op.Key...), op.Hold[1:][:op.Hold[0]]...)
}

// TenantName is what decides an op's tenant: its key, or an account's path and a slash. It may use the buffer.
func (op *Op) TenantName(buffer []byte) []byte {
	if op.Kind != KindAccount {
		return op.Key
	}
	return op.AppendAccountName(buffer[:0])
}

// TenantNameBytes is enough for that buffer.
const TenantNameBytes = 4 * (MaxLevelBytes + 1)

// AccountArguments are what lies between its path and its arrival.
func (op *Op) AccountArguments() []byte {
	if op.N&AccountHasID != 0 {
		return op.Hold[1+int(op.Hold[0]) : len(op.Hold)-arrivalBytes]
	}
	return op.Hold[1+int(op.Hold[0]):]
}

// AccountID is the id of an op that has one, which follows its flags. It is empty if the arguments are malformed.
func (op *Op) AccountID() []byte {
	arguments := op.AccountArguments()
	if len(arguments) == 0 {
		return nil
	}
	length, size := binary.Uvarint(arguments[1:])
	if size <= 0 || length > uint64(len(arguments)-1-size) {
		return nil
	}
	return arguments[1+size:][:length]
}

// purgeOfAccount removes the record of that name. Its path is all that lies before two slashes, and rights go by that.
func purgeOfAccount(name []byte) Command {
	customerBytes, pathBytes := bytes.IndexByte(name, '/')+1, len(name)
	if at := bytes.Index(name, []byte("//")); at >= 0 {
		pathBytes = at + 1
	}
	rest := append([]byte{byte(pathBytes - customerBytes)}, name[customerBytes:]...)
	return Op{Kind: KindAccount, Key: name[:customerBytes], Hold: rest, N: int64(VerbPurge)}.Append(nil)
}

func (op *Op) validateAccount() error {
	head := 1
	if op.N&AccountHasID != 0 {
		head += arrivalBytes
	}
	switch verb := op.Verb(); {
	case verb < VerbCharge || verb >= verbsEnd || op.Flags != 0 || verb > VerbRefund && op.N&AccountHasID != 0,
		len(op.Key) < 2 || len(op.Key) > MaxLevelBytes+1 || bytes.IndexByte(op.Key, '/') != len(op.Key)-1,
		len(op.Hold) < head || uint(len(op.Hold)-head-int(op.Hold[0])) > maxAccountArgumentBytes:
		return errMalformed
	}
	return nil
}

// The last byte of such a command is its N, doubled.

func lastVerb(account []byte) AccountVerb {
	return AccountVerb(account[len(account)-1] / 2 &^ AccountHasID)
}

// AccountAccess is Op.Access for a valid command of KindAccount, numbered or not, and decodes nothing.
func AccountAccess(c Command) Access { return lastVerb(c).access() }

// ShowsAccount reports a valid TH.ACCOUNT GET, whose reply can be a hundred times as long as it is.
func (c Command) ShowsAccount() bool { return c.Kind() == KindAccount && lastVerb(c) == VerbGet }

func accountHasID(account []byte) bool { return account[len(account)-1]/2&AccountHasID != 0 }

func (v AccountVerb) access() Access {
	switch v {
	case VerbGet:
		return AccessRead
	case VerbCharge, VerbBegin, VerbEnd:
		return AccessSpend
	}
	return AccessAdmin
}

// A tier is stored, versioned and copied among groups as a plan is, under a name that no plan can have. So its
// commands are ops of KindPlan. One with FlagPlan changes only the options that its Facts name, and none deletes a tier.

// AllTiers begins the Key of every op on a tier. Alone, it is that of TH.TIER LIST. It is also the plan that every
// command on an account reads and every change of a tier writes, since an account's commands do not name its tiers.
const AllTiers = "@"

// TierMark is the first byte of an encoded tier, and of no encoded plan.
const TierMark = 1

var allTiers = []byte(AllTiers)

// TierKey returns the name under which a tier passes for a plan, as in GetPlanCopy.
func TierKey(name []byte) []byte { return append([]byte(AllTiers), name...) }

// TierOf is the reverse of TierKey.
func TierOf(key []byte) (name []byte, ok bool) { return bytes.CutPrefix(key, allTiers) }

// IsOnTier reports TH.TIER, and the reading or writing of a tier's PlanCopy.
func (op *Op) IsOnTier() bool { return op.Kind == KindPlan && bytes.HasPrefix(op.Key, allTiers) }

// NeedsFormat10 reports an op on an account or a tier.
func (op *Op) NeedsFormat10() bool { return op.Kind == KindAccount || op.IsOnTier() }

func isTier(encoded []byte) bool {
	return len(encoded) > 0 && encoded[0] == TierMark && len(encoded) <= maxAccountArgumentBytes
}

var errTierName = fmt.Errorf("a tier's name has 1 to %d bytes", MaxLevelBytes)

func (op *Op) validateTier() error {
	name, _ := TierOf(op.Key)
	switch {
	case len(name) > MaxLevelBytes || len(name) == 0 && op.Flags != FlagGet:
		return errTierName
	case op.Flags&^flagCopy == FlagGet,
		op.Flags == FlagPlan && len(op.Facts) <= maxAccountArgumentBytes,
		op.Flags == FlagPlan|flagCopy && len(op.Facts) > planVersionBytes && isTier(PlanCopy(op.Facts).Plan()):
		return nil
	}
	return errMalformed
}

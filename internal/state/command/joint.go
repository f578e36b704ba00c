package command

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
)

// A joint hold takes budgets, buckets and windows under one name. TH.HOLD opens or raises it, and TH.CLOSE settles it.
//
// Its name is an id, so each command is a group behind the head of a TH.ONCE, and nowhere else. The name therefore
// conflicts, obeys prefixes and counts for a tenant as any id does, and each try is dated.
//
//	TH.HOLD    name, the hold's life;    KindHold of limits, and of KindDebit with FlagHeld
//	TH.CLOSE   name, the receipt's life; KindClose of limits and KindDebit, all with FlagActual
//	a release  name;                     KindClose of one KindDebit of nothing, with FlagHeld and FlagRefund

// FlagHeld marks the budgets of a TH.HOLD.
const FlagHeld = FlagKeepTTL

// ReceiptLifeMs is how long a TH.CLOSE is remembered, unless it asks for longer.
const ReceiptLifeMs = 30_000

// Joint encodes a TH.HOLD or a TH.CLOSE.
type Joint struct {
	Kind   Kind // KindHold or KindClose
	Name   []byte
	LifeMs int64 // of the hold, or of the receipt
}

// AppendHead starts the command. The caller then appends exactly that many checks.
func (j Joint) AppendHead(dst []byte, checks int) Command {
	return AppendGroup(AppendOnce(dst, j.Name, j.LifeMs), j.Kind, checks)
}

// AppendCheck appends the part that stands for a KindDebit, KindTake or KindWindow.
func (j Joint) AppendCheck(dst []byte, check Op) Command {
	if j.Kind == KindClose {
		check.Flags = FlagActual | check.Flags&SourceFlags&^FlagUpTo
	} else if check.Kind == KindDebit {
		check.Flags |= FlagHeld
	}
	return check.Append(dst)
}

// IsJoint reports whether k is the kind of the group in a TH.HOLD or a TH.CLOSE.
func (k Kind) IsJoint() bool { return k == KindHold || k == KindClose }

// IsLimit reports whether k is a check on a key that recovers by itself, unlike a budget.
func (k Kind) IsLimit() bool { return k == KindTake || k == KindWindow || k == KindSlide }

// FitsInJoint reports whether AppendCheck takes a check of this kind.
func (k Kind) FitsInJoint() bool { return k == KindDebit || k.IsLimit() }

// Release returns the command that gives one budget back what a joint hold has of it. Its reply is [found].
func Release(name, key []byte) Command {
	head := Joint{KindClose, name, ReceiptLifeMs}.AppendHead(nil, 1)
	return Op{Kind: KindDebit, Flags: FlagHeld | FlagRefund, Key: key}.Append(head)
}

// Releases reports whether the op is that of a Release.
func (op *Op) Releases() bool {
	return op.Kind == KindDebit && op.Flags == FlagHeld|FlagRefund && op.N == 0
}

// IsRelease reports whether a valid command came from Release.
func (c Command) IsRelease() bool {
	var op Op
	r := c.Body()
	return r.Kind() == KindOnce && r.NextOp(&op) && op.Releases()
}

// JointKind returns KindHold or KindClose for such a command without a number, and otherwise zero.
func (c Command) JointKind() Kind {
	if c.Kind() != KindOnce {
		return 0
	}
	r := Reader{data: c}
	if r.Once(); !r.Kind().IsJoint() {
		return 0
	}
	return r.Kind()
}

// jointCommand checks what follows the name and the life.
func (v *validator) jointCommand(j Joint) error {
	if v.data[v.at] != byte(j.Kind) {
		return errMalformed
	}
	index, start := len(v.parts), v.at
	_, checks := v.beginGroup()
	switch v.ops += checks; {
	case !ValidName(j.Name):
		return errHold
	case !validPeriod(j.LifeMs):
		return errTTL
	case checks == 0 || checks > MaxChecks:
		return fmt.Errorf("'%v' takes 1 to %d checks", j.Kind, MaxChecks)
	case v.ops > MaxOps:
		return errTooMany
	}
	keys := make([][]byte, 0, 8)
	for i := range checks {
		own, err := v.jointCheck(j, checks)
		if err != nil {
			return fmt.Errorf("check %d: %w", checkNumber(v.data[start:], i), err)
		}
		if other := slices.IndexFunc(keys, func(key []byte) bool { return bytes.Equal(key, own) }); other >= 0 {
			return fmt.Errorf("checks %d and %d have the same key; give each key once", checkNumber(v.data[start:], other), checkNumber(v.data[start:], i))
		}
		keys = append(keys, own)
	}
	v.endPart(index, start)
	return nil
}

func (v *validator) jointCheck(j Joint, checks int) (key []byte, err error) {
	if v.Done() || v.data[v.at]&strictBit != 0 {
		return nil, errMalformed
	}
	index, start := len(v.parts), v.at
	op, flags := v.beginOp(), Flags(0)
	if v.endPart(index, start); j.Kind == KindClose {
		flags = FlagActual
	} else if op.Kind == KindDebit {
		flags = FlagHeld
	}
	isRelease := j.Kind == KindClose && checks == 1 && op.Releases()
	switch {
	case op.Flags&^SourceFlags != flags && !isRelease, !op.Kind.FitsInJoint():
		return nil, errMalformed
	case !ValidName(op.Key):
		return nil, errKey
	case op.IsSource():
		return op.Key, cmp.Or(v.source(op, start), op.validateCharge())
	}
	return op.Key, op.validateCharge()
}

// CheckReceiptLife is for the argument of that name, with which a client asks for a longer receipt.
func CheckReceiptLife(argument string, lifeMs int64) error {
	if lifeMs < ReceiptLifeMs || lifeMs > MaxPeriodMs {
		return fmt.Errorf("%s must be %d to %d ms", argument, ReceiptLifeMs, int64(MaxPeriodMs))
	}
	return nil
}

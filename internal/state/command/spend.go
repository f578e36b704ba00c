package command

import (
	"bytes"
	"errors"
	"fmt"
)

// A SPEND is one check that draws on several counters in order. Each of those sources is an op of its own, as a
// DEBIT would be there, so it conflicts, obeys prefixes and is held as any budget is. The first has FlagSpend, and
// the others follow it with FlagThen. All have the whole amount as N, since any one may have to pay it all.

const (
	// MaxSources is the most keys in one SPEND.
	MaxSources = 8
	// MaxAccountBytes is the longest key that can have a plan. The id of its books is longer.
	MaxAccountBytes = MaxKeyBytes - MarkBytes

	// SourceFlags are those that only the sources of a SPEND have among checks.
	SourceFlags = FlagSpend | FlagThen | FlagUpTo | FlagPlan
	// FlagBooks makes a KindDel remove the key's books, and not the key.
	FlagBooks = FlagSpend
)

// Source is a counter that a SPEND may draw on.
type Source struct {
	Key []byte
	// Plan is nil, or a plan's name. In "name@other" the first plan follows the calendar of the second.
	Plan []byte
}

// Spend is a SPEND before it is encoded.
type Spend struct {
	N       int64
	Sources []Source
	// Options are FlagUpTo, FlagForce, or in a command of its own FlagRefund.
	Options Flags
}

// Ops yields the ops that stand for it, in a KindSpend or a KindAll, or through Joint.AppendCheck.
func (s Spend) Ops(yield func(Op) bool) {
	place := FlagSpend
	for _, source := range s.Sources {
		op := Op{Kind: KindDebit, Flags: place | s.Options, Key: source.Key, N: s.N, Facts: source.Plan}
		if place = FlagThen; source.Plan != nil {
			op.Flags |= FlagPlan
		}
		if !yield(op) {
			return
		}
	}
}

// Append encodes it as a command of its own: TH.SPEND.
func (s Spend) Append(dst []byte) Command {
	dst = AppendGroup(dst, KindSpend, len(s.Sources))
	for op := range s.Ops {
		dst = op.Append(dst)
	}
	return dst
}

// IsSource reports whether a check is one of the sources of a SPEND.
func (op *Op) IsSource() bool { return op.Flags.Any(SourceFlags) }

// RefundsSpend reports whether any of the parts is a source of a SPEND with FlagRefund.
func (p Parts) RefundsSpend() bool {
	for i := range p {
		if op := &p[i].Op; op.Kind == KindDebit && op.Flags.Any(FlagRefund) && op.IsSource() {
			return true
		}
	}
	return false
}

// UsesBooks reports whether the op may read or change its key's books.
func (op *Op) UsesBooks() bool {
	return op.Flags.Any(FlagPlan) && op.Kind != KindPlan || op.Flags.Any(FlagBooks) && op.Kind == KindDel
}

// PlanNames is for a source with FlagPlan. calendar is nil if the plan follows its own.
func (op *Op) PlanNames() (plan, calendar []byte) {
	if at := bytes.IndexByte(op.Facts, '@'); at >= 0 {
		return op.Facts[:at], op.Facts[at+1:]
	}
	return op.Facts, nil
}

// spendSpan is where the sources that were validated last lie in their command.
type spendSpan struct{ start, end int }

// source checks what makes a source of an op, which began at that byte and has just been read.
func (v *validator) source(op *Op, start int) error {
	plan, calendar := op.PlanNames()
	switch {
	case op.Kind.IsLimit(), op.Flags.Any(FlagRefund) && (op.N == 0 || op.Flags.Any(FlagUpTo|FlagHeld)), op.Flags.Any(FlagSpend) == op.Flags.Any(FlagThen), op.Flags.all(FlagUpTo | FlagForce):
		return errMalformed
	case !op.Flags.Any(FlagPlan):
	case !validPlanName(plan) || calendar != nil && !validPlanName(calendar):
		return fmt.Errorf("a plan must be given as name or name@calendar, each 1 to %d bytes long", MaxPlanNameBytes)
	case len(op.Key) > MaxAccountBytes:
		return fmt.Errorf("a key with a plan must be at most %d bytes long", MaxAccountBytes)
	}
	if op.Flags.Any(FlagSpend) {
		v.spend.start = start
	} else if v.spend.end != start {
		return errMalformed
	}
	v.spend.end = v.at
	var earlier Op
	for r, count := (Reader{data: v.data[v.spend.start:start]}), 2; !r.Done(); count++ {
		switch r.Op(&earlier); {
		case earlier.N != op.N || (earlier.Flags ^ op.Flags).Any(FlagUpTo|FlagForce|FlagRefund):
			return errMalformed
		case bytes.Equal(earlier.Key, op.Key):
			return errSameSource
		case count > MaxSources:
			return errSources
		}
	}
	return nil
}

var (
	errSources    = fmt.Errorf("a SPEND draws on 1 to %d keys", MaxSources)
	errSameSource = errors.New("a SPEND names one key twice; give each key once")
)

// sourceCheck is opCommand for a part of a KindSpend, or one of a KindAll that IsSource.
func (v *validator) sourceCheck(op *Op, parent Kind, start int) error {
	isSecondSpend := op.Flags.Any(FlagSpend) && v.spend.end == start
	if op.Kind != KindDebit || parent == KindSpend && isSecondSpend || parent != KindSpend && op.Flags.Any(FlagRefund) {
		return errMalformed
	}
	plain := *op
	plain.Flags &^= SourceFlags
	if err := plain.validate(); err != nil {
		return err
	}
	return v.source(op, start)
}

// checkNumber counts a group's checks as far as one of its ops, as their sender does: a SPEND is one.
func checkNumber(group []byte, index int) (number int) {
	var op Op
	for r := (Reader{data: group}); index >= 0; index-- {
		if !r.NextOp(&op) || !op.Flags.Any(FlagThen) {
			number++
		}
	}
	return number
}

// Spent is the reply of a SPEND.
type Spent struct {
	Granted bool
	// Available is what its keys could still give, and Amount what it has taken or holds.
	Available, Amount int64
	// RenewsAfterMs is -1 if it names no plan.
	RenewsAfterMs int64
	// Shares are each key's part of the amount.
	Shares []int64
}

// Spent decodes the reply of a SPEND.
func (r Reply) Spent() (s Spent, ok bool) {
	ints, ok := r.Ints(make([]int64, 0, 4+MaxSources))
	if !ok || len(ints) <= 4 {
		return s, false
	}
	return Spent{ints[0] == 1, ints[1], ints[2], ints[3], ints[4:]}, true
}

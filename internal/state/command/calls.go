package command

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// Calls is a valid command, seen as the calls that it has: itself, some parts of its transaction, or none. Each process
// that a call passes may change its owner, rights, trail and plans. It stays the same command to its session.
type Calls []byte

// Calls shares the command's bytes.
func (c Command) Calls() Calls { return Calls(c) }

// all yields the bytes of each call, and what they say.
func (cs Calls) all(yield func(Command, Call) bool) {
	for part := range Command(cs).Parts() {
		if call, ok := part.Call(); ok && !yield(part, call) {
			return
		}
	}
}

// Restrict replaces their owners, and lowers their rights, in place.
func (cs Calls) Restrict(owner func(claimed Owner) Owner, most func(key []byte) Access) {
	for part, call := range cs.all {
		le.PutUint32(part[1:], uint32(owner(call.Owner)))
		var op Op
		for r := (Reader{data: call.declarations}); r.NextOp(&op); {
			binary.PutVarint(r.data[r.at-1:], min(op.N, int64(most(op.Key)))) // an Access takes one byte
		}
	}
}

// Retrail replaces their trails, in place. Each process that restricts a call hashes its client's name into the trail.
func (cs Calls) Retrail(next func(trail uint64) uint64) {
	for part, call := range cs.all {
		le.PutUint64(part[callTrailAt:], next(call.Trail))
	}
}

// Anonymize wipes out what Restrict and Retrail change, which can differ from one copy to the next.
func (cs Calls) Anonymize() {
	cs.Restrict(func(Owner) Owner { return Nobody }, func([]byte) Access { return AccessRead })
	cs.Retrail(func(uint64) uint64 { return 0 })
}

// Relist returns a copy of the command, whose calls have other plans.
func (cs Calls) Relist(plansOf func(Call) PlanList) Command {
	var parts []byte
	headBytes := len(cs)
	for part := range Command(cs).Parts() {
		headBytes -= len(part)
		if call, ok := part.Call(); ok {
			parts = appendRelisted(parts, part, plansOf(call))
		} else {
			parts = append(parts, part...)
		}
	}
	return slices.Concat(Command(cs[:headBytes]), parts)
}

func appendRelisted(dst []byte, call Command, plans PlanList) []byte {
	r, start := NewReader(call), len(dst)
	r.Take(callTrailAt + trailBytes)
	r.Bytes() // the program
	dst = append(dst, call[:r.at]...)
	if call[callFlagsAt]&callListsPlans != 0 {
		r.Bytes()
	}
	dst[start+callFlagsAt] &^= callListsPlans
	if !bytes.Equal(plans, EveryPlan) {
		dst[start+callFlagsAt] |= callListsPlans
		dst = AppendBytes(dst, plans)
	}
	return append(dst, r.Rest()...)
}

// ShunPlans sets ShunsPlans for each, in place.
func (cs Calls) ShunPlans(shuns bool) {
	for part := range Command(cs).Parts() {
		switch {
		case part.Kind() != KindCall:
		case shuns:
			part[callFlagsAt] |= callShunsPlans
		default:
			part[callFlagsAt] &^= callShunsPlans
		}
	}
}

// WithoutPlanLists returns the command as a release before format 9 spells it. It copies only one that has a list, or shuns plans.
func (cs Calls) WithoutPlanLists() Command {
	c := Command(cs)
	if !c.HasCall() {
		return c
	}
	for part := range c.Parts() {
		if part.Kind() == KindCall && part[callFlagsAt]&(callListsPlans|callShunsPlans) != 0 {
			plain := cs.Relist(func(Call) PlanList { return EveryPlan })
			plain.Calls().ShunPlans(false)
			return plain
		}
	}
	return c
}

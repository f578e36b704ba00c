package money

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/meter"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
)

// DrawOrder lists the checks of a joint command as its record has them, so that the order in which they were given does not matter.
type DrawOrder struct {
	budgets, limits sortedChecks
	// Hash stands for the keys and kinds of the limits.
	Hash    uint64
	spelled []byte
	// RaisesBytes is what the record has for each sliding window.
	RaisesBytes int
}

// Arrange sorts the budgets by their keys, and the limits too.
func (o *DrawOrder) Arrange(ks *store.Store, checks command.Parts) {
	var slides bool
	o.budgets.count, o.limits.count, o.RaisesBytes = 0, 0, 0
	for i := range checks {
		list := &o.budgets
		if kind := checks[i].Kind; kind.IsLimit() {
			list, slides = &o.limits, slides || kind == command.KindSlide
		}
		list.insert(checks, i)
	}
	spelled := append(o.spelled[:0], 0) // no command starts so, and so none has its fingerprint
	for _, i := range o.limits.all() {
		op := &checks[i].Op
		spelled = command.AppendBytes(append(spelled, byte(record.Needs[op.Kind])), op.Key)
	}
	o.spelled, o.Hash = spelled, ks.HashKeys.Fingerprint(spelled)
	if slides {
		o.RaisesBytes = raisesBytes(checks)
	}
}

func raisesBytes(checks command.Parts) int {
	var room record.RaisesRoom
	for op := range checks.Ops {
		room.Add(op, len(checks))
	}
	return room.Bytes()
}

// sortedChecks has the indexes of some checks, in the order of their keys.
type sortedChecks struct {
	count   int
	indexes [command.MaxChecks]int
}

func (s *sortedChecks) all() []int { return s.indexes[:s.count] }

func (s *sortedChecks) insert(checks command.Parts, added int) {
	at := s.count
	for s.count++; at > 0 && bytes.Compare(checks[s.indexes[at-1]].Key, checks[added].Key) > 0; at-- {
		s.indexes[at] = s.indexes[at-1]
	}
	s.indexes[at] = added
}

// Read reports whether an open hold has the same keys and kinds. If so it has filled in
// the draw of each check, whose Raises then point into the record. draws may be nil.
func (o *DrawOrder) Read(draws []meter.Draw, held record.Remembered, checks command.Parts) (fits bool) {
	budgets, rest := held.Draws()
	if budgets != o.budgets.count || held.Fingerprint != o.Hash {
		return false
	}
	var b record.BudgetDraw
	for _, i := range o.budgets.all() {
		if b, rest = record.CutBudgetDraw(rest); b == nil || !b.IsOf(checks[i].Key) {
			return false
		}
		if draws != nil {
			b.ReadInto(&draws[i].Draw)
		}
	}
	if draws != nil {
		o.readLimits(draws, held, checks, rest)
	}
	return true
}

func (o *DrawOrder) readLimits(draws []meter.Draw, held record.Remembered, checks command.Parts, limits []byte) {
	r, end := command.NewReader(limits), held.End()
	for _, i := range o.limits.all() {
		draws[i].Decode(&r, record.Needs[checks[i].Kind], end)
		if checks[i].Kind == command.KindSlide && !held.IsOfFormat8() {
			draws[i].Raises = r.Take(uint64(o.RaisesBytes))
		}
	}
}

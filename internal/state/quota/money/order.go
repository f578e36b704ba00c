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
	budgets, limits []int
	// Hash stands for the keys and kinds of the limits.
	Hash    uint64
	spelled []byte
	// RaisesBytes is what the record has for each sliding window.
	RaisesBytes int
}

// Arrange sorts the budgets by their keys, and the limits too.
func (o *DrawOrder) Arrange(ks *store.Store, checks command.Parts) {
	budgets, limits, slides := o.budgets[:0], o.limits[:0], false
	for i := range checks {
		if kind := checks[i].Kind; kind.IsLimit() {
			limits, slides = insertByKey(limits, checks, i), slides || kind == command.KindSlide
		} else {
			budgets = insertByKey(budgets, checks, i)
		}
	}
	spelled := append(o.spelled[:0], 0) // no command starts so, and so none has its fingerprint
	for _, i := range limits {
		spelled = command.AppendBytes(append(spelled, byte(record.Needs[checks[i].Kind])), checks[i].Key)
	}
	o.budgets, o.limits, o.spelled, o.Hash, o.RaisesBytes = budgets, limits, spelled, ks.Fingerprint(spelled), 0
	if slides {
		var room record.RaisesRoom
		for op := range checks.Ops {
			room.Add(op, len(checks))
		}
		o.RaisesBytes = room.Bytes()
	}
}

func insertByKey(sorted []int, checks command.Parts, added int) []int {
	at := len(sorted)
	for sorted = append(sorted, 0); at > 0 && bytes.Compare(checks[sorted[at-1]].Key, checks[added].Key) > 0; at-- {
		sorted[at] = sorted[at-1]
	}
	sorted[at] = added
	return sorted
}

// Read reports whether an open hold has the same keys and kinds. If so it has filled in
// the draw of each check, whose Raises then point into the record. draws may be nil.
func (o *DrawOrder) Read(draws []meter.Draw, held record.Remembered, checks command.Parts) (fits bool) {
	budgets, rest := held.Draws()
	if budgets != len(o.budgets) || held.Fingerprint != o.Hash {
		return false
	}
	var b record.BudgetDraw
	for _, i := range o.budgets {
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
	for _, i := range o.limits {
		draws[i].Decode(&r, record.Needs[checks[i].Kind], end)
		if checks[i].Kind == command.KindSlide && !held.IsOfFormat8() {
			draws[i].Raises = r.Take(uint64(o.RaisesBytes))
		}
	}
}

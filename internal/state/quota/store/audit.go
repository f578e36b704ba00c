package store

import (
	"errors"

	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// holdAudit adds up what the counters' trees have, and takes away what the records of their holds say. Each key has a weight of its own.
type holdAudit struct {
	store          *Store
	holds, amounts uint64
	bareSets       int
}

// Audit fails unless every counter has on hold just what a load would give it. It reads the whole table.
func (hs *Holds) Audit() error {
	a := holdAudit{store: hs.store}
	hs.store.WalkAll(a.visit)
	if a != (holdAudit{store: hs.store}) {
		return errors.New("a counter disagrees with the records of its holds")
	}
	return nil
}

func (a *holdAudit) visit(space table.Space, name, b []byte) {
	switch {
	case space == record.SpaceKeys && !record.IsPlainCounter(b):
		a.addCounter(name, b)
	case space == record.SpaceHolds && !record.IsPageName(name) && !record.DecodeHold(b).IsTombstone():
		key, _ := record.SplitHoldName(name)
		a.subtractHold(key, record.DecodeHold(b))
	case space == record.SpaceOnce:
		record := record.DecodeRemembered(b)
		for budget := range record.HeldBudgets {
			a.subtractHold(a.store.IDs.KeyOfDraw(budget), budget.Hold(record.End()))
		}
	}
}

func (a *holdAudit) addCounter(key, b []byte) {
	var v record.Value
	a.store.DecodeValue(&v, b)
	now := max(a.store.Clock, v.Last)
	if v.Holds.Generation == 0 || v.Deadline() <= now {
		return
	}
	weight := weightOf(key)
	a.holds += weight * uint64(a.store.Deadlines.CountAfter(v.Holds.Tree, now))
	a.amounts += weight * a.store.Deadlines.SumAfter(v.Holds.Tree, now).Lo
	a.bareSets += int(record.OneIf(!v.Holds.Any()))
}

func (a *holdAudit) subtractHold(key []byte, h record.Hold) {
	if v := a.store.ValueOf(key); v.Owns(h, max(a.store.Clock, v.Last)) {
		weight := weightOf(key)
		a.holds, a.amounts = a.holds-weight, a.amounts-weight*uint64(h.Amount)
	}
}

func weightOf(key []byte) uint64 { return keyed.Local(key) | 1 }

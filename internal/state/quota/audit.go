package quota

import (
	"errors"

	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// holdAudit adds up what the counters' trees have, and takes away what the records of their holds say. Each key has a weight of its own.
type holdAudit struct {
	*keyspace
	holds, amounts uint64
	bareSets       int
}

// auditHolds fails unless every counter has on hold just what a load would give it. It reads the whole table.
func (ks *keyspace) auditHolds() error {
	a := holdAudit{keyspace: ks}
	ks.walkAll(a.visit)
	if a != (holdAudit{keyspace: ks}) {
		return errors.New("a counter disagrees with the records of its holds")
	}
	return nil
}

func (a *holdAudit) visit(space table.Space, name, b []byte) {
	switch {
	case space == spaceKeys && !isPlainCounter(b):
		a.addCounter(name, b)
	case space == spaceHolds && !isPageName(name) && !decodeHold(b).isTombstone():
		key, _ := splitHoldName(name)
		a.subtractHold(key, decodeHold(b))
	case space == spaceOnce:
		record := decodeRemembered(b)
		for budget := range record.heldBudgets {
			a.subtractHold(a.keyOfDraw(budget), budget.hold(record.end()))
		}
	}
}

func (a *holdAudit) addCounter(key, b []byte) {
	var v value
	v.decode(b)
	now := max(a.clock, v.last)
	if v.holds.generation == 0 || v.deadline() <= now {
		return
	}
	weight := weightOf(key)
	a.holds += weight * uint64(a.deadlines.countAfter(v.holds.root, now))
	a.amounts += weight * a.deadlines.sumAfter(v.holds.root, now).lo
	a.bareSets += int(oneIf(v.holds.root == 0))
}

func (a *holdAudit) subtractHold(key []byte, h hold) {
	if v := a.valueOf(key); v.owns(h, max(a.clock, v.last)) {
		weight := weightOf(key)
		a.holds, a.amounts = a.holds-weight, a.amounts-weight*uint64(h.amount)
	}
}

func weightOf(key []byte) uint64 { return keyed.Local(key) | 1 }

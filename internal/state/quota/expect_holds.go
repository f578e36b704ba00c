package quota

import (
	"iter"
	"slices"
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// descents go down many trees of deadlines together, a level at a time, so that their misses of the cache overlap.
type descents struct {
	open  []descent
	burst prefetch.Burst
}

type descent struct {
	at     nodeID
	toward command.Time
}

// expectHolds brings in the nodes that the commands of the plan are likely to pass, once their records have been fetched.
func (ks *keyspace) expectHolds() {
	if ks.descents.open = ks.descents.open[:0]; ks.deadlines.nodes == 0 {
		return
	}
	jointEnd := command.Never
	for i := range ks.plan.parts {
		switch op := &ks.plan.parts[i].Op; {
		case op.Kind.IsJoint():
			if jointEnd = command.Never; op.Kind == command.KindClose {
				jointEnd = decodeRemembered(ks.table.Get(ks.keyOf(&ks.plan.parts[i-1].Op))).end()
			}
		case op.Kind == command.KindDebit && op.Flags.Any(command.FlagHeld|command.FlagActual):
			ks.descend(op, jointEnd)
		case op.Kind == command.KindReserve:
			ks.descend(op, command.Never)
			ks.expectToNoteEnd(ks.holdKeyOf(op))
		case op.Kind == command.KindSettle:
			if b := ks.table.Get(ks.holdKeyOf(op)); b != nil {
				ks.descend(op, decodeHold(b).deadline)
			}
		}
	}
	ks.table.FetchExpected()
	ks.descents.burst.Fetch()
}

func (ks *keyspace) descend(op *command.Op, toward command.Time) {
	var v value
	key := ks.keyOf(op)
	if v.decode(ks.table.Get(key)); v.holds.root != 0 {
		ks.descents.open = append(ks.descents.open, descent{v.holds.root, toward})
		ks.descents.burst.Add(uintptr(unsafe.Pointer(ks.deadlines.unchecked(v.holds.root))))
	}
	if v.holds.soonest == v.holds.latest { // its first hold may come, or its last one go
		ks.table.ExpectResize(key)
		ks.expectToNoteEnd(key)
	}
}

func (ks *keyspace) expectToNoteEnd(key *table.Key) {
	ks.descents.burst.Add(uintptr(unsafe.Pointer(ks.quietUntil(key.Position()))))
}

// step goes down one level, and asks for the next. Commands run between the steps, while that arrives.
// So the trees may have changed, and it checks no node.
func (d *descents) step(pool *nodePool) {
	left := d.open[:0]
	for _, each := range d.open {
		if !pool.has(each.at) {
			continue
		}
		if each.at = pool.unchecked(each.at).toward(each.toward); pool.has(each.at) {
			left = append(left, each)
			d.burst.Add(uintptr(unsafe.Pointer(pool.unchecked(each.at))))
		}
	}
	d.open = left
	d.burst.Fetch()
}

// fetchedThrough yields the endings up to a time, once their records and those of their counters have been brought in.
func (ks *keyspace) fetchedThrough(list *endings, last command.Time) iter.Seq[ending] {
	return func(yield func(ending) bool) {
		var keys []table.Key
		for block := range list.blocksThrough(last) {
			keys = slices.Grow(keys, len(block))
			ks.fetchEndings(block, keys[:len(block)])
			for _, each := range block {
				if !yield(each) {
					return
				}
			}
		}
	}
}

func (ks *keyspace) fetchEndings(block []ending, keys []table.Key) {
	for i, each := range block {
		ks.table.ExpectAt(&keys[i], each.position())
	}
	ks.table.FetchExpected()
	for i, each := range block {
		ks.table.VisitAt(each.position(), spaceHolds, func(name, _ []byte) {
			counter, _ := splitHoldName(name)
			ks.table.Hash(&keys[i], spaceKeys, counter)
			ks.table.Expect(&keys[i])
		})
	}
	ks.table.FetchExpected()
}

package quota

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// plan is the commands in hand, taken apart, with the records that their parts name. So each command is decoded
// once, and each name is hashed and looked up once, for its time, its verdict, its change and its reply.
type plan struct {
	parts command.Parts
	// named has an element for each part with a name. That part's Place is one more than its index.
	named     []namedRecords
	holdNames []byte
}

// namedRecords are a part's key or id, and its hold if it names one. A part with a plan has its books in place of a hold.
type namedRecords struct{ key, hold table.Key }

func (p *plan) reset() { p.parts, p.named, p.holdNames = p.parts[:0], p.named[:0], p.holdNames[:0] }

// addToPlan decodes a valid command.
func (ks *keyspace) addToPlan(d *command.Decoded, c command.Command) {
	ks.plan.parts = d.DecodeBehind(ks.plan.parts, c)
}

// hashNames follows addToPlan for a command that will run.
func (ks *keyspace) hashNames(parts command.Parts) {
	p := &ks.plan
	for i := range parts {
		op := &parts[i].Op
		if op.Kind.IsGroup() {
			continue
		}
		p.named = slices.Grow(p.named, 1)[:len(p.named)+1]
		op.Place = uint32(len(p.named))
		named := &p.named[op.Place-1]
		ks.table.Hash(&named.key, spaceOf(op.Kind), op.Key)
		ks.table.Expect(&named.key)
		if len(op.Hold) > 0 && op.Kind != command.KindPut {
			start := len(p.holdNames)
			p.holdNames = appendHoldName(p.holdNames, op.Key, op.Hold)
			ks.table.Hash(&named.hold, spaceHolds, p.holdNames[start:])
			ks.table.Expect(&named.hold)
		} else if op.UsesBooks() {
			start := len(p.holdNames)
			p.holdNames = command.AppendBooksID(p.holdNames, op.Key)
			ks.table.Hash(&named.hold, spaceOnce, p.holdNames[start:])
			ks.table.Expect(&named.hold)
		}
	}
}

// planAlone makes one valid command the whole plan.
func (ks *keyspace) planAlone(c command.Command) (d command.Decoded) {
	ks.plan.reset()
	ks.addToPlan(&d, c)
	ks.hashNames(d.Parts)
	ks.table.FetchExpected()
	return d
}

func spaceOf(kind command.Kind) table.Space {
	if kind == command.KindOnce || kind.NamesID() {
		return spaceOnce
	}
	return spaceKeys
}

// keyOf is the key or the id that a part names. For one that is not in the plan, it is valid until the next call.
func (ks *keyspace) keyOf(op *command.Op) *table.Key {
	if op.Place != 0 {
		return &ks.plan.named[op.Place-1].key
	}
	ks.table.Hash(&ks.partKey, spaceOf(op.Kind), op.Key)
	return &ks.partKey
}

// booksKeyOf is keyOf for the books that an op of the plan uses.
func (ks *keyspace) booksKeyOf(op *command.Op) *table.Key { return &ks.plan.named[op.Place-1].hold }

// holdKeyOf is keyOf for the hold that an op names.
func (ks *keyspace) holdKeyOf(op *command.Op) *table.Key {
	if op.Place != 0 {
		return &ks.plan.named[op.Place-1].hold
	}
	ks.partHold = ks.holdKey(op.Key, op.Hold)
	return &ks.partHold
}

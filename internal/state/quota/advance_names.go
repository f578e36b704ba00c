package quota

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// A hold's record has only a digest of a long key, and the hash of one record that spells it. That is the counter, unless
// the hold has an advance, which outlasts the counter. Then it is the key's books. A key without a plan can have an advance
// of an overdraft, and gets empty books for that.
//
// The books only give the key a name in listings and events. No balance depends on them: advances.counters says where
// the counter is, and a load works that out from the counters themselves if it must.

// emptyBooksFootprint is beside the key, for which a draw that does not spell it has paid.
var emptyBooksFootprint = named(onceMemoryBytes, chunkBytes+onceEntryBytes, command.MarkBytes+markedHeadBytes)

// needsNameKept is for a check of a hold with so many.
func needsNameKept(op *command.Op, checks int) bool {
	return op.Flags.Any(command.FlagThen) && !op.UsesBooks() && !spellsKey(op.Key, checks)
}

// keepKeyFindable is for a budget of a hold that is being opened or raised.
func (j *jointHold) keepKeyFindable(i int, end command.Time) {
	e, op, d := j.e, &j.ops[i], &j.draws[i]
	if j.ofFormat8 || spellsKey(op.Key, len(j.ops)) {
		return
	}
	if d.advanced > 0 && d.held > 0 {
		e.advances.counters[DigestOfKey(op.Key)] = j.cells[i].key.Position()
	}
	mayGetAdvance := needsNameKept(op, len(j.ops)) && j.spending.sources[i].hasCredit // from the start, since a raise may take no room
	keep := mayGetAdvance || d.advanced > 0 && !op.UsesBooks()
	if e.rules.losesNamesOfLongKeys {
		keep = mayGetAdvance && len(op.Key) <= command.MaxAccountBytes
	}
	if keep {
		e.keepName(op.Key, end+lapsedLife, j.cells[i].now)
	}
}

// keepName sees that a key has books until a time.
func (rec *checker) keepName(key []byte, until, now command.Time) {
	a := account{record: new(table.Key)}
	rec.table.Hash(a.record, spaceOnce, command.AppendBooksID(nil, key))
	if found := decodeRemembered(rec.table.Get(a.record)).deadline; found > now {
		a.found = found
	}
	a.keepUntil(rec.keyspace, until)
}

// keptNamesBytes bounds what keepName lists among the changes for a TH.HOLD.
func keptNamesBytes(hold command.Parts) (bytes int) {
	for op := range hold.Ops {
		if op.Kind == command.KindDebit && !op.UsesBooks() && !spellsKey(op.Key, int(hold[0].Count)) {
			bytes += chunkBytes + onceEntryBytes + len(op.Key) + command.MarkBytes + maxBooksBytes
		}
	}
	return bytes
}

// keyOfDraw may point into the table. It is nil if no record spells the key, and then no counter has the draw on hold.
func (ks *keyspace) keyOfDraw(b budgetDraw) []byte {
	if key := ks.namedKeyOfDraw(b); key != nil {
		return key
	}
	return ks.counterHolding(b)
}

// keyOfLapse is the key under which a draw's lapse is reported, or nil if it is not.
func (ks *keyspace) keyOfLapse(b budgetDraw) []byte {
	key := ks.keyOfDraw(b)
	if ks.rules.losesNamesOfLongKeys && len(key) <= command.MaxAccountBytes {
		return ks.namedKeyOfDraw(b)
	}
	return key
}

// namedKeyOfDraw looks only in the draw, and at the record whose hash it has.
func (ks *keyspace) namedKeyOfDraw(b budgetDraw) (key []byte) {
	if key = b.spelledKey(); key != nil {
		return key
	}
	var hash [8]byte
	copy(hash[8-keyHashBytes:], b[budgetHeadBytes:])
	at := ks.table.PositionOfHash(le.Uint64(hash[:]))
	ks.table.VisitAt(at, spaceOnce, func(id, stored []byte) {
		if name, isBooks := command.BooksOf(id); isBooks && decodeRemembered(stored).deadline > ks.clock && b.isOf(name) {
			key = name
		}
	})
	ks.table.VisitAt(at, spaceKeys, func(name, stored []byte) {
		var v value
		if v.decode(stored); v.deadline() > ks.clock && b.isOf(name) {
			key = name
		}
	})
	return key
}

// counterHolding returns the key of the counter that has a draw with a digest and an advance on hold, or nil.
func (ks *keyspace) counterHolding(b budgetDraw) (key []byte) {
	at, known := ks.advances.counters[b.digest()]
	if !known || b.held() <= 0 {
		return nil
	}
	ks.table.VisitAt(at, spaceKeys, func(name, stored []byte) {
		var v value
		if v.decode(stored); v.holds.generation == b.draw().generation && v.deadline() > ks.clock && b.isOf(name) {
			key = name
		}
	})
	return key
}

// locateCounters fills advances.counters for some holds that have been loaded, given by name. It
// returns the keys of the counters that their books did not lead to, for which it has read the whole table.
func (ks *keyspace) locateCounters(names []byte) (unnamed [][]byte) {
	sought := map[KeyDigest]bool{}
	for r := command.NewReader(names); !r.Done(); {
		ks.table.Hash(&ks.partHold, spaceOnce, r.Bytes())
		record := decodeRemembered(ks.table.Get(&ks.partHold))
		for b := range record.heldBudgets {
			if b.spelledKey() != nil || b.advanced() == 0 || record.end() <= ks.clock {
				continue
			}
			if key := ks.namedKeyOfDraw(b); key != nil {
				ks.noteCounter(key)
			} else {
				sought[b.digest()] = true
			}
		}
	}
	visit := func(space table.Space, key, stored []byte) {
		if space == spaceKeys && MayBeDigested(key) && !isPlainCounter(stored) && sought[DigestOfKey(key)] {
			unnamed = append(unnamed, bytes.Clone(key))
		}
	}
	for at, more := table.Position(0), len(sought) > 0; more; more = at != 0 {
		at = ks.table.Walk(at, visit)
	}
	for _, key := range unnamed {
		ks.noteCounter(key)
	}
	return unnamed
}

func (ks *keyspace) noteCounter(key []byte) {
	var counter table.Key
	ks.table.Hash(&counter, spaceKeys, key)
	ks.advances.counters[DigestOfKey(key)] = counter.Position()
}

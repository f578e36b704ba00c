package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// A hold's record has only a digest of a long key, and an advance outlasts the key's counter. A key with
// a plan is then found by its books. One without can have an advance of an overdraft, and gets empty books for that.

// emptyBooksFootprint is beside the key, for which a draw that does not spell it has paid.
var emptyBooksFootprint = named(onceMemoryBytes, chunkBytes+onceEntryBytes, command.MarkBytes+markedHeadBytes)

// needsNameKept is for a check of a hold with so many.
func needsNameKept(op *command.Op, checks int) bool {
	return op.Flags.Any(command.FlagThen) && !op.UsesBooks() && !spellsKey(op.Key, checks)
}

// keepName sees that a key has books until a time.
func (rec *recorder) keepName(key []byte, until, now command.Time) {
	a := account{record: new(table.Key)}
	rec.table.Hash(a.record, spaceOnce, command.AppendBooksID(nil, key))
	if found := decodeRemembered(rec.table.Get(a.record)).deadline; found > now {
		a.found = found
	}
	a.keepUntil(rec, until)
}

package quota

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/collection"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// A large collection is an opaque value of the kind EntryPaged, which is a [collection.Head], and a
// record for each of its pages. Pages lie among the holds, and like those count only while their key says so:
//
//   - A page exists exactly while its key has a head that lists its slot.
//   - A commit that puts a head goes on to put each page that the head before it lacked.
//
// So whatever replaces a head, deletes it or sets its expiry saves that one record. The pages
// that it drops leave the table as it is swept, and the saved state at the next merge.

const (
	// A page's name is a zero, its slot and its key. No hold's begins so, since no key is empty.
	pageNameBytes = 1 + 2
	// An entry has the time at which the page was written, and then its data.
	pageTimeBytes = 8
)

func appendPageName(dst, key []byte, slot collection.Slot) []byte {
	return append(le.AppendUint16(append(dst, 0), uint16(slot)), key...)
}

// isPageName is for a name in spaceHolds.
func isPageName(name []byte) bool { return len(name) > pageNameBytes && name[0] == 0 }

// pageKey is valid until the next call, or one of holdKey.
func (ks *keyspace) pageKey(key []byte, slot collection.Slot) (k table.Key) {
	ks.holdName = appendPageName(ks.holdName[:0], key, slot)
	ks.table.Hash(&k, spaceHolds, ks.holdName)
	return k
}

func slotOf(put *command.Op) collection.Slot { return collection.Slot(put.TTLMs) }

// pageFootprint is what a page takes beyond what any hold counts for. It counts as full, so that it can fill up in a store that is.
func pageFootprint(nameBytes, dataBytes int) Footprint {
	return opaqueFootprint(nameBytes, max(dataBytes, collection.PageBytes))
}

func validHead(head collection.Head) bool {
	return head.Valid() && head.Type() >= command.OpaqueHash && head.Type() <= command.OpaqueSet
}

// isWellFormed reports whether what a KindPut stores could be loaded again.
func isWellFormed(put *command.Op) bool {
	return (put.N != command.OpaquePaged || validHead(put.Hold)) && (!put.PutsPage() || len(put.Hold) > 0)
}

// storedHead is nil unless the key has a head, which may have ended. It points into the table.
func (ks *keyspace) storedHead(key *table.Key) (head collection.Head, live bool) {
	var v value
	if v.decode(ks.table.Get(key)); v.kind != EntryPaged {
		return nil, false
	}
	ks.table.CheckWhole(key)
	return v.data, v.deadline() > ks.clock
}

// listsPage gives the same answer on every replica, whatever each has swept.
func (ks *keyspace) listsPage(key *table.Key, slot collection.Slot) bool {
	head, live := ks.storedHead(key)
	return live && head.Lists(slot)
}

// hasPage is listsPage for the name of a page's record.
func (ks *keyspace) hasPage(name []byte) bool {
	var key table.Key
	ks.table.Hash(&key, spaceKeys, name[pageNameBytes:])
	return ks.listsPage(&key, collection.Slot(le.Uint16(name[1:])))
}

// storePage begins the record as that of a hold which never ends, so whatever looks for ended holds passes it by.
func (ks *keyspace) storePage(page *table.Key, written command.Time, data []byte) {
	ks.countPage(page, -1)
	b := ks.spaceToEncode(holdBytes + len(data))
	hold{deadline: command.Never, amount: int64(written), generation: noGeneration}.encode(b)
	copy(b[holdBytes:], data)
	ks.table.Put(page, b)
	ks.countPage(page, 1)
}

// noGeneration is that of no set of holds.
const noGeneration = borrowedBit

func decodePage(b []byte) (written command.Time, data []byte) {
	return command.Time(decodeHold(b).amount), b[holdBytes:]
}

// countPage counts a page that has come or is about to go, if the table has it.
func (cs *census) countPage(page *table.Key, sign int64) {
	if b := cs.table.Get(page); b != nil {
		room := pageFootprint(len(page.Name), len(b)-holdBytes).times(sign)
		cs.opaque = cs.opaque.plus(room)
		cs.countForTenant(spaceHolds, page.Position(), page.Name, room)
	}
}

// dropPages is for a cell that is about to replace an opaque value.
func (ks *keyspace) dropPages(c *cell) {
	head, _ := ks.storedHead(c.key)
	if head.Len() == 0 {
		return
	}
	var next collection.Head
	if c.kind == EntryPaged {
		next = c.data // which is in a command, or else the same head
	}
	if slots := slices.Collect(head.Without(next)); len(slots) > pagesInACommand {
		ks.dropped = append(ks.dropped, droppedPages{bytes.Clone(c.key.Name), slots})
	} else {
		for _, slot := range slots {
			ks.deletePage(c.key.Name, slot)
		}
	}
}

// A page takes a microsecond or two to delete. A command that drops more than a few leaves them to the sweeper's steps.
const pagesInACommand, pagesInAStep = 4, 32

// droppedPages may still be in the table. A later head of their key may have taken some of their slots.
type droppedPages struct {
	key   []byte
	slots []collection.Slot
}

func (ks *keyspace) deletePage(key []byte, slot collection.Slot) {
	page := ks.pageKey(key, slot)
	ks.countPage(&page, -1)
	ks.table.Delete(&page)
}

// sweepDropped deletes at most so many pages of collections.
func (s *collector) sweepDropped(most int) {
	if len(s.dropped) == 0 {
		return
	}
	before := s.recordsFootprint()
	for ; most > 0 && len(s.dropped) > 0; most-- {
		first := &s.dropped[0]
		if s.table.Hash(&s.partKey, spaceKeys, first.key); !s.listsPage(&s.partKey, first.slots[0]) {
			s.deletePage(first.key, first.slots[0])
		}
		if first.slots = first.slots[1:]; len(first.slots) == 0 {
			*first, s.dropped = droppedPages{}, s.dropped[1:]
		}
	}
	s.pace.reclaimed(before.minus(s.recordsFootprint()))
}

// putPage runs a KindPut of a page. That does nothing if the head before it had expired already.
func (e *evaluator) putPage(op *command.Op, key *table.Key) {
	if !e.listsPage(key, slotOf(op)) {
		return
	}
	e.pagesPut++
	page := e.pageKey(op.Key, slotOf(op))
	if e.storePage(&page, e.stamp, op.Hold); SavesChanges {
		change := e.changes.begin(e.holdChunk(&page), len(page.Name)+holdEntryBytes+len(op.Hold))
		e.changes.open = appendPageEntry(change, page.Name, e.stamp, op.Hold)
	}
}

// findPage is a Finding's element for a KindPut of a page.
func (ks *finder) findPage(op *command.Op, key *table.Key) found {
	page, n := ks.pageKey(op.Key, slotOf(op)), needLargeGrowth
	switch {
	case ks.table.Get(key) == nil:
		n = needNew
	case ks.listsPage(key, slotOf(op)) && len(op.Hold) <= max(collection.PageBytes, len(ks.table.Get(&page))-holdBytes):
		return found{paidBytes: int32(opGrowth(op).MemoryBytes)}
	}
	return found{need: ks.orCrowded(n, &page, op.Key, holdBytes+len(op.Hold))}
}

func appendPageEntry(dst, name []byte, written command.Time, data []byte) []byte {
	dst = binary.AppendUvarint(appendName(dst, spaceHolds, name), uint64(pageTimeBytes+len(data)))
	return append(le.AppendUint64(dst, uint64(written)), data...)
}

func (e *Entry) decodePage(name, value *command.Reader) bool {
	e.Kind, e.Number, e.Key = EntryPage, uint64(le.Uint16(name.Take(pageNameBytes)[1:])), name.Rest()
	e.Time = command.Time(value.Uint64())
	e.Data = value.Take(uint64(len(value.Rest())))
	return command.ValidName(e.Key) && e.Number < collection.Slots && len(e.Data) > 0 && len(e.Data) <= command.MaxValueBytes
}

func (m *loader) loadPage(e *Entry) error {
	if len(e.Data) > m.config.maxValueBytes() {
		return ErrEntry
	}
	if m.table.Hash(&m.partKey, spaceKeys, e.Key); m.listsPage(&m.partKey, collection.Slot(e.Number)) {
		page := m.pageKey(e.Key, collection.Slot(e.Number))
		m.storePage(&page, e.Time, e.Data)
		m.missingPages--
	}
	return nil
}

// slots yields those that an entry lists, if it is a head.
func (e *Entry) slots(yield func(collection.Slot) bool) {
	if e.Kind == EntryPaged {
		collection.Head(e.Data).Without(nil)(yield)
	}
}

// shownKind is what a client is told that a key holds.
func (e *txn) shownKind(c *cell) EntryKind {
	switch {
	case c.kind != EntryPaged:
		return c.kind
	case e.draftValues != nil:
		return EntryKind(e.draftValues.headOf(&c.value).Type())
	}
	e.table.CheckWhole(c.key)
	return EntryKind(collection.Head(c.data).Type())
}

// shownBytes is the size of an opaque value. Pages count as full.
func (e *txn) shownBytes(c *cell) int {
	if c.kind == EntryPaged && e.format >= format.Nine {
		e.table.CheckWhole(c.key)
		return collection.Head(e.contents(&c.value)).Records() * collection.PageBytes
	} else if c.kind == EntryPaged {
		return collection.Head(c.data).Len() * collection.PageBytes
	}
	return len(c.data)
}

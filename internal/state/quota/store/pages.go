package store

import (
	"bytes"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/collection"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// PageKey is valid until the next call, or one of HoldKey.
func (s *Store) PageKey(key []byte, slot collection.Slot) (k table.Key) {
	s.holdName = record.AppendPageName(s.holdName[:0], key, slot)
	s.Table.Hash(&k, record.SpaceHolds, s.holdName)
	return k
}

// storedHead is nil unless the key has a head, which may have ended. It points into the table.
func (s *Store) storedHead(key *table.Key) (head collection.Head, live bool) {
	var v record.Value
	if s.DecodeValue(&v, s.Table.Get(key)); v.Kind != record.KindPaged {
		return nil, false
	}
	s.Table.CheckWhole(key)
	return v.Data, v.Deadline() > s.Clock
}

// ListsPage gives the same answer on every replica, whatever each has swept.
func (s *Store) ListsPage(key *table.Key, slot collection.Slot) bool {
	head, live := s.storedHead(key)
	return live && head.Lists(slot)
}

// hasPage is ListsPage for the name of a page's record.
func (s *Store) hasPage(name []byte) bool {
	var key table.Key
	s.Table.Hash(&key, record.SpaceKeys, name[record.PageNameBytes:])
	return s.ListsPage(&key, collection.Slot(record.Le.Uint16(name[1:])))
}

// StorePage begins the record as that of a hold which never ends, so whatever looks for ended holds passes it by.
func (s *Store) StorePage(page *table.Key, written command.Time, data []byte) {
	s.Census.countPage(page, -1)
	b := s.spaceToEncode(record.HoldBytes + len(data))
	record.Hold{Deadline: command.Never, Amount: int64(written), Generation: record.NoGeneration}.Encode(b)
	copy(b[record.HoldBytes:], data)
	s.Table.Put(page, b)
	s.Census.countPage(page, 1)
}

// countPage counts a page that has come or is about to go, if the table has it.
func (cs *census) countPage(page *table.Key, sign int64) {
	if b := cs.table.Get(page); b != nil {
		room := price.PageFootprint(len(page.Name), len(b)-record.HoldBytes).Times(sign)
		cs.Opaque = cs.Opaque.Plus(room)
		cs.countForTenant(record.SpaceHolds, page.Position(), page.Name, room)
	}
}

// dropPages is for a cell that is about to replace an opaque value.
func (s *Store) dropPages(c *record.Cell) {
	head, _ := s.storedHead(c.Key)
	if head.Len() == 0 {
		return
	}
	var next collection.Head
	if c.Kind == record.KindPaged {
		next = c.Data // which is in a command, or else the same head
	}
	if slots := slices.Collect(head.Without(next)); len(slots) > pagesInACommand {
		s.dropped = append(s.dropped, droppedPages{bytes.Clone(c.Key.Name), slots})
	} else {
		for _, slot := range slots {
			s.deletePage(c.Key.Name, slot)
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

func (s *Store) deletePage(key []byte, slot collection.Slot) {
	page := s.PageKey(key, slot)
	s.Census.countPage(&page, -1)
	s.Table.Delete(&page)
}

// sweepDropped deletes at most so many pages of collections.
func (s *collector) sweepDropped(most int) {
	if len(s.store.dropped) == 0 {
		return
	}
	before := s.store.RecordsFootprint()
	for ; most > 0 && len(s.store.dropped) > 0; most-- {
		first := &s.store.dropped[0]
		if s.store.Table.Hash(&s.store.PartKey, record.SpaceKeys, first.key); !s.store.ListsPage(&s.store.PartKey, first.slots[0]) {
			s.store.deletePage(first.key, first.slots[0])
		}
		if first.slots = first.slots[1:]; len(first.slots) == 0 {
			*first, s.store.dropped = droppedPages{}, s.store.dropped[1:]
		}
	}
	s.Pace.reclaimed(before.Minus(s.store.RecordsFootprint()))
}

func (ld *Loader) loadPage(e *entry.Entry) error {
	if len(e.Data) > ld.store.Config.MaxValueBytes() {
		return entry.ErrMalformed
	}
	if ld.store.Table.Hash(&ld.store.PartKey, record.SpaceKeys, e.Key); ld.store.ListsPage(&ld.store.PartKey, collection.Slot(e.Number)) {
		page := ld.store.PageKey(e.Key, collection.Slot(e.Number))
		ld.store.StorePage(&page, e.Time, e.Data)
		ld.missingPages--
	}
	return nil
}

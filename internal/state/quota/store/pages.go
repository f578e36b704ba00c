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

// Pages is the part of a store that keeps the pages of large collections. They lie among the records of holds.
type Pages struct {
	store   *Store
	dropped []droppedPages // oldest first
	// Added counts those that were put since the sweeper last kept pace.
	Added int
	name  []byte // scratch space
}

// Key names a page's record. The result is valid until the next call.
func (p *Pages) Key(key []byte, slot collection.Slot) (k table.Key) {
	p.name = record.AppendPageName(p.name[:0], key, slot)
	p.store.Table.Hash(&k, record.SpaceHolds, p.name)
	return k
}

// storedHead is nil unless the key has a head, which may have ended. It points into the table.
func (p *Pages) storedHead(key *table.Key) (head collection.Head, live bool) {
	var v record.Value
	if p.store.DecodeValue(&v, p.store.Table.Get(key)); v.Kind != record.KindPaged {
		return nil, false
	}
	p.store.Table.CheckWhole(key)
	return v.Data, v.Deadline() > p.store.Clock
}

// Lists gives the same answer on every replica, whatever each has swept.
func (p *Pages) Lists(key *table.Key, slot collection.Slot) bool {
	head, live := p.storedHead(key)
	return live && head.Lists(slot)
}

// has is Lists for the name of a page's record.
func (p *Pages) has(name []byte) bool {
	var key table.Key
	p.store.Table.Hash(&key, record.SpaceKeys, name[record.PageNameBytes:])
	return p.Lists(&key, collection.Slot(record.Le.Uint16(name[1:])))
}

// Put begins the record as that of a hold which never ends, so whatever looks for ended holds passes it by.
func (p *Pages) Put(page *table.Key, written command.Time, data []byte) {
	p.store.Census.countPage(page, -1)
	b := p.store.spaceToEncode(record.HoldBytes + len(data))
	record.Hold{Deadline: command.Never, Amount: int64(written), Generation: record.NoGeneration}.Encode(b)
	copy(b[record.HoldBytes:], data)
	p.store.Table.Put(page, b)
	p.store.Census.countPage(page, 1)
}

// countPage counts a page that has come or is about to go, if the table has it.
func (cs *census) countPage(page *table.Key, sign int64) {
	if b := cs.table.Get(page); b != nil {
		room := price.PageFootprint(len(page.Name), len(b)-record.HoldBytes).Times(sign)
		cs.Opaque = cs.Opaque.Plus(room)
		cs.countForTenant(record.SpaceHolds, page.Position(), page.Name, room)
	}
}

// drop is for a cell that is about to replace an opaque value.
func (p *Pages) drop(c *record.Cell) {
	head, _ := p.storedHead(c.Key)
	if head.Len() == 0 {
		return
	}
	var next collection.Head
	if c.Kind == record.KindPaged {
		next = c.Data // which is in a command, or else the same head
	}
	if slots := slices.Collect(head.Without(next)); len(slots) > pagesInACommand {
		p.dropped = append(p.dropped, droppedPages{bytes.Clone(c.Key.Name), slots})
	} else {
		for _, slot := range slots {
			p.delete(c.Key.Name, slot)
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

func (p *Pages) delete(key []byte, slot collection.Slot) {
	page := p.Key(key, slot)
	p.store.Census.countPage(&page, -1)
	p.store.Table.Delete(&page)
}

// sweepDropped deletes at most so many pages of collections.
func (s *collector) sweepDropped(most int) {
	if len(s.store.Pages.dropped) == 0 {
		return
	}
	before := s.store.RecordsFootprint()
	for ; most > 0 && len(s.store.Pages.dropped) > 0; most-- {
		first := &s.store.Pages.dropped[0]
		if s.store.Table.Hash(&s.store.PartKey, record.SpaceKeys, first.key); !s.store.Pages.Lists(&s.store.PartKey, first.slots[0]) {
			s.store.Pages.delete(first.key, first.slots[0])
		}
		if first.slots = first.slots[1:]; len(first.slots) == 0 {
			*first, s.store.Pages.dropped = droppedPages{}, s.store.Pages.dropped[1:]
		}
	}
	s.Pace.reclaimed(before.Minus(s.store.RecordsFootprint()))
}

func (ld *Loader) loadPage(e *entry.Entry) error {
	if len(e.Data) > ld.store.Config.MaxValueBytes() {
		return entry.ErrMalformed
	}
	if ld.store.Table.Hash(&ld.store.PartKey, record.SpaceKeys, e.Key); ld.store.Pages.Lists(&ld.store.PartKey, collection.Slot(e.Number)) {
		page := ld.store.Pages.Key(e.Key, collection.Slot(e.Number))
		ld.store.Pages.Put(&page, e.Time, e.Data)
		ld.missingPages--
	}
	return nil
}

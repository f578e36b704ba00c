package backup

import (
	"bytes"
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/state/collection"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// largeCollections passes entries on. A collection with pages waits for them, and is then passed on whole, as if it were small.
type largeCollections struct {
	write   func(*entry.Entry) error
	waiting map[string]*largeCollection
}

type largeCollection struct {
	head    entry.Entry
	pages   map[collection.Slot][]byte
	missing int
}

func (l *largeCollections) add(e *entry.Entry) error {
	switch e.Kind {
	case record.KindPaged:
		c := &largeCollection{head: *e, pages: map[collection.Slot][]byte{}}
		c.head.Key, c.head.Data = bytes.Clone(e.Key), bytes.Clone(e.Data)
		for slot := range collection.Head(e.Data).Pages() {
			c.pages[slot] = nil
		}
		l.waiting[string(e.Key)], c.missing = c, len(c.pages)
		return nil
	case record.KindPage:
		if c := l.waiting[string(e.Key)]; c != nil && c.take(e) {
			delete(l.waiting, string(e.Key))
			return l.write(c.whole())
		}
		return nil
	}
	return l.write(e)
}

func (c *largeCollection) take(page *entry.Entry) (complete bool) {
	slot := collection.Slot(page.Number)
	if data, listed := c.pages[slot]; listed && data == nil {
		c.pages[slot], c.missing = bytes.Clone(page.Data), c.missing-1
	}
	return c.missing == 0
}

func (c *largeCollection) whole() *entry.Entry {
	e, head := c.head, collection.Head(c.head.Data)
	e.Kind, e.Data = record.Kind(head.Type()), nil
	for slot := range head.Pages() {
		e.Data = append(e.Data, c.pages[slot]...)
	}
	return &e
}

func (l *largeCollections) finish() error {
	if len(l.waiting) > 0 {
		return fmt.Errorf("the backup lacks pages of %d collections", len(l.waiting))
	}
	return nil
}

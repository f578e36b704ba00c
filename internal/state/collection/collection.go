// Package collection is how a hash, a list, a set or a sorted set is stored, and how one is
// read and changed without going through all of it.
//
// A collection is a sequence of entries. A small one is a single [Page], which is the value of
// its key. A large one is cut into pages of about [PageBytes], each a record of its own, and
// the value of its key is a [Head] that lists them:
//
//	key ─▶ head: type │ slot 2, digest │ slot 0, digest │ slot 1, digest
//	                         │                │                │
//	                    (key, 2)         (key, 0)         (key, 1)
//
// A page in memory never changes. An edit makes new ones for those that it touches, so
// a commit carries only these and the head, and a runner can keep the others in a [Cache].
package collection

import (
	"iter"
	"sort"
)

// Entry is an element of a list or a set, a field with its value, or a member with its score.
type Entry struct{ Name, Value []byte }

// Collection is a value that is being read or changed.
type Collection struct {
	layout Layout
	pages  []*Page
	// ends has the number of entries up to the end of each page.
	ends []int
	// Steps is the work done on it, in steps of about 20 ns. It does not depend on what was cached.
	Steps int
}

// Open does not change the list of pages, then or later.
func Open(layout Layout, pages []*Page) *Collection {
	c := &Collection{layout: layout}
	c.setPages(pages)
	return c
}

func (c *Collection) setPages(pages []*Page) {
	c.pages, c.ends, c.Steps = pages, make([]int, len(pages)), c.Steps+len(pages)/4
	total := 0
	for i, p := range pages {
		p.index(c.layout)
		total += p.len()
		c.ends[i] = total
	}
}

// Pages are those that it has now.
func (c *Collection) Pages() []*Page { return c.pages }

// Len counts its entries.
func (c *Collection) Len() int { return c.start(len(c.pages)) }

// start is the rank of a page's first entry.
func (c *Collection) start(page int) int {
	if page == 0 {
		return 0
	}
	return c.ends[page-1]
}

func (c *Collection) pageOf(rank int) int { return sort.SearchInts(c.ends, rank+1) }

// At returns the entry of a rank below Len.
func (c *Collection) At(rank int) Entry {
	page := c.pageOf(rank)
	return c.read(page, rank)
}

func (c *Collection) read(page, rank int) Entry {
	e := c.pages[page].entry(rank - c.start(page))
	c.Steps += 1 + (len(e.Name)+len(e.Value))/bytesPerStep
	return e
}

// bytesPerStep is how much is copied in the time of a step.
const bytesPerStep = 32

// Range yields the entries from one rank up to another, with their ranks.
func (c *Collection) Range(from, to int) iter.Seq2[int, Entry] {
	return func(yield func(int, Entry) bool) {
		for page, rank := c.pageOf(from), from; rank < to; rank++ {
			for rank >= c.ends[page] {
				page++
			}
			if !yield(rank, c.read(page, rank)) {
				return
			}
		}
	}
}

// Search returns the first rank from which on all entries pass a test, as sort.Search does.
func (c *Collection) Search(passes func(Entry) bool) int {
	return sort.Search(c.Len(), func(rank int) bool { return passes(c.At(rank)) })
}

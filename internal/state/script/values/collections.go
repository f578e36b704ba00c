package values

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/collection"
)

type (
	entry = collection.Entry
	edit  = collection.Edit
	found = collection.Found
)

var layouts = [Other + 1]collection.Layout{
	Hash: collection.NamesThenValues, List: collection.Names, Set: collection.Names, SortedSet: collection.ValuesThenNames,
}

// IsCollection reports whether a Value of the type has Pages.
func (t Type) IsCollection() bool { return layouts[t] != 0 }

// open reads the key as a collection. One that is missing is empty.
func (c *call) open(t Type) error {
	if err := c.read(t); err != nil {
		return err
	}
	c.entries, c.entriesType = collection.Open(layouts[t], c.value.Pages), t
	return nil
}

// on makes a command of a function that needs the key's collection first.
func on(t Type, run func(*call) error) func(*call) error {
	return func(c *call) error {
		if err := c.open(t); err != nil {
			return err
		}
		return run(c)
	}
}

// close counts the work on a collection, unless the Keyspace has counted all of it.
func (c *call) close() {
	if c.entries != nil && c.value.Pages != nil && !c.value.Counted {
		c.ks.Spend(c.entries.Steps)
	}
}

// edit changes the collection, and keeps its expiry. It deletes one that becomes empty, as Redis does. With no edits it writes nothing.
func (c *call) edit(edits ...edit) error {
	if len(edits) == 0 {
		return nil
	}
	c.entries.Apply(edits...)
	pages, isTooLong := c.entries.Pages(), func(p *collection.Page) bool { return len(p.Data) > c.ks.MaxValueBytes() }
	switch {
	case len(pages) == 0:
		c.ks.Delete(c.key)
	case collection.Bytes(pages) > c.ks.MaxCollectionBytes() || c.entries.Len() > collection.MaxEntries:
		return errTooMany
	case slices.ContainsFunc(pages, isTooLong):
		return errTooLarge
	default:
		c.ks.Put(c.key, Value{Type: c.entriesType, Pages: pages, ExpiresMs: c.value.ExpiresMs})
	}
	return nil
}

func removal(rank int) edit { return edit{From: rank, To: rank + 1} }

func insertion(rank int, entries ...entry) edit { return edit{From: rank, To: rank, With: entries} }

func replacement(rank int, e entry) edit { return edit{From: rank, To: rank + 1, With: []entry{e}} }

func (c *call) find(name []byte) *found { return c.entries.Find(name)[0] }

// each yields the entries from one rank up to another, or those in reverse.
func (c *call) each(from, to int, reversed bool) func(func(int, entry) bool) {
	if !reversed {
		return c.entries.Range(from, to)
	}
	return func(yield func(int, entry) bool) {
		for rank := to - 1; rank >= from; rank-- {
			if !yield(rank, c.entries.At(rank)) {
				return
			}
		}
	}
}

// names replies with those of a range of entries.
func (c *call) names(from, to int, reversed bool) error {
	c.array(to - from)
	for _, e := range c.each(from, to, reversed) {
		c.bulk(e.Name)
	}
	return nil
}

// These commands are the same for several types.

func length(c *call) error   { return c.count(c.entries.Len()) }
func allNames(c *call) error { return c.names(0, c.entries.Len(), false) }
func hasName(c *call) error  { return c.count(oneIf(c.find(c.args[0]).Exists())) }

func removeNames(c *call) error {
	var edits []edit
	for _, f := range c.entries.Find(c.args...) {
		if f.Exists() {
			edits, f.Rank = append(edits, removal(f.Rank)), -1
		}
	}
	c.count(len(edits))
	return c.edit(edits...)
}

// distinct leaves out the repeats among results of Find.
func distinct(results []*found) []*found {
	seen := make(map[*found]bool, len(results))
	return slices.DeleteFunc(results, func(f *found) (repeat bool) {
		repeat, seen[f] = seen[f], true
		return repeat
	})
}

// ranks is a range of positions as Redis writes it: both ends are included, and a
// negative one counts from the end.
type ranks struct{ start, stop int64 }

func parseRanks(start, stop []byte) (r ranks, err error) {
	if r.start, err = parseInt(start); err == nil {
		r.stop, err = parseInt(stop)
	}
	return r, err
}

// within returns the range as the bounds of a slice of n elements.
func (r ranks) within(n int) (from, to int) {
	if r.start < 0 {
		r.start = max(r.start+int64(n), 0)
	}
	if r.stop < 0 {
		r.stop += int64(n)
	}
	if r.stop = min(r.stop, int64(n)-1); r.start > r.stop {
		return 0, 0
	}
	return int(r.start), int(r.stop) + 1
}

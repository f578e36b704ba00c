package collection

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
)

// Found is what a collection has under a name. If it has nothing, Rank is negative.
type Found struct {
	Entry
	Rank int
}

// Exists reports whether the collection has the name.
func (f *Found) Exists() bool { return f.Rank >= 0 }

// fewNames is about as many searches as cost what one pass with a map does.
const fewNames = 16

// Find looks names up. Equal names share one result, in which the caller may keep what it has done to that entry.
func (c *Collection) Find(names ...[]byte) []*Found {
	results, byName := make([]*Found, len(names)), make(map[string]*Found, len(names))
	for i, name := range names {
		if results[i] = byName[string(name)]; results[i] != nil {
			continue
		}
		results[i] = &Found{Entry{Name: name}, -1}
		if byName[string(name)] = results[i]; len(names) <= fewNames {
			c.findOne(results[i])
		}
	}
	if len(names) > fewNames {
		for rank, e := range c.Range(0, c.Len()) {
			if f := byName[string(e.Name)]; f != nil {
				*f = Found{e, rank}
			}
		}
	}
	return results
}

func (c *Collection) findOne(f *Found) {
	// The cost is that of the filters, and of the few pages that they let through.
	c.Steps += 2 * len(c.pages)
	hash := keyed.Local(f.Name)
	for page, p := range c.pages {
		if len(c.pages) > 1 && !p.mayHave(hash) {
			continue
		}
		c.Steps += max(p.len()-pageEntries, 0) / 2 // only a collection that is stored whole has so many in a page
		for i := range p.len() {
			if e := p.entry(i); bytes.Equal(e.Name, f.Name) {
				*f = Found{e, c.start(page) + i}
				return
			}
		}
	}
}

// mayHave asks a Bloom filter of the page's names, which is wrong about one time in a hundred.
func (p *Page) mayHave(hash uint64) bool {
	const namesPerWord = 4
	if p.filter == nil {
		p.filter = make([]uint64, 1+p.len()/namesPerWord)
		for i := range p.len() {
			word, bits := p.placeInFilter(keyed.Local(p.entry(i).Name))
			*word |= bits
		}
	}
	word, bits := p.placeInFilter(hash)
	return *word&bits == bits
}

func (p *Page) placeInFilter(hash uint64) (word *uint64, bits uint64) {
	return &p.filter[hash>>32*uint64(len(p.filter))>>32], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63)
}

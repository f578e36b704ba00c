package collection

import (
	"cmp"
	"slices"
	"sort"
)

// Edit replaces the entries from one rank up to another, which may be none.
type Edit struct {
	From, To int
	With     []Entry
}

// Apply makes edits that do not overlap. All go by the ranks from before. It reorders them, but
// those that insert at one rank keep their order.
func (c *Collection) Apply(edits ...Edit) {
	slices.SortStableFunc(edits, func(a, b Edit) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To)) })
	w, next := rewriter{from: c, pages: make([]*Page, 0, len(c.pages)+1)}, 0
	for _, edit := range edits {
		w.growsAtEnd = edit.From == c.Len() && len(edit.With) > 0
		w.keep(next, edit.From)
		w.growsAtStart = w.growsAtStart || edit.From == 0 && len(edit.With) > 0 && edit.To < c.Len()
		for _, e := range edit.With {
			w.open = c.layout.Append(w.open, e)
		}
		next = edit.To
	}
	w.keep(next, c.Len())
	w.closePages()
	c.setPages(w.pages)
}

// rewriter makes the pages of an edited collection. It joins any two neighbours that would
// fit in one, so pages are over half full on average.
type rewriter struct {
	from  *Collection
	pages []*Page
	// open has the entries that follow those pages.
	open []byte
	// growsAtStart means that they begin with new ones, as after LPUSH. The room for more is then left in their first page.
	growsAtStart, growsAtEnd bool
}

// keep takes over a range of entries, and where it can their pages.
func (w *rewriter) keep(from, to int) {
	c := w.from
	for page := c.pageOf(from); from < to; page++ {
		p, start, end := c.pages[page], c.start(page), min(to, c.ends[page])
		fillsUp := w.growsAtStart && page == 0 || w.growsAtEnd && page == len(c.pages)-1
		if end-from == p.len() && !fillsUp {
			w.closePages()
			w.add(p)
		} else {
			w.open = append(w.open, p.Data[p.offsets[from-start]:p.offsets[end-start]]...)
		}
		from = end
	}
}

func fitsPage(bytes, entries int) bool { return bytes <= PageBytes && entries <= pageEntries }

func (w *rewriter) add(p *Page) {
	if last := len(w.pages) - 1; last >= 0 && fitsPage(len(w.pages[last].Data)+len(p.Data), w.pages[last].len()+p.len()) {
		w.pages[last] = w.newPage(slices.Concat(w.pages[last].Data, p.Data))
	} else {
		w.pages = append(w.pages, p)
	}
}

// newPage counts the work of hashing it too.
func (w *rewriter) newPage(data []byte) *Page {
	w.from.Steps += 4 * len(data) / bytesPerStep
	p := &Page{Data: data}
	p.index(w.from.layout)
	return p
}

// closePages cuts the open entries into pages.
func (w *rewriter) closePages() {
	if len(w.open) == 0 {
		return
	}
	if all := w.newPage(w.open); fitsPage(len(all.Data), all.len()) {
		w.add(all)
	} else {
		for _, data := range all.split(w.growsAtStart) {
			w.add(w.newPage(data))
		}
	}
	w.open, w.growsAtStart = nil, false
}

// split returns parts that are as full as they can be, but for the last, or else the first.
func (p *Page) split(fromEnd bool) (parts [][]byte) {
	for offsets := p.offsets; len(offsets) > 1; {
		last := len(offsets) - 1
		part := func(entries int) []byte {
			if fromEnd {
				return p.Data[offsets[last-entries]:offsets[last]]
			}
			return p.Data[offsets[0]:offsets[entries]]
		}
		entries := max(1, sort.Search(last, func(i int) bool { return !fitsPage(len(part(i+1)), i+1) }))
		if parts = append(parts, part(entries)); fromEnd {
			offsets = offsets[:len(offsets)-entries]
		} else {
			offsets = offsets[entries:]
		}
	}
	if fromEnd {
		slices.Reverse(parts)
	}
	return parts
}

package collection

import "slices"

// mostPackedPages is as many as leave a commit room for the rest of a change.
const mostPackedPages = 17

// Pack returns the same entries in no more than so many pages. It reports false if that would rewrite too many.
func Pack(layout Layout, pages []*Page, most int) ([]*Page, bool) {
	for _, p := range pages {
		p.index(layout)
	}
	for left := mostPackedPages; len(pages) > most; {
		var start int
		var run []*Page
		for i := range pages {
			if loose := looseRun(pages[i:min(i+left+1, len(pages))]); loose != nil && (run == nil || len(loose) < len(run)) {
				start, run = i, loose
			}
		}
		if run == nil {
			return nil, false
		}
		all, packed := &Page{Data: Join(run)}, slices.Clone(pages[:start])
		all.index(layout)
		for _, data := range all.split(false) {
			packed = append(packed, &Page{Data: data})
			packed[len(packed)-1].index(layout)
			left--
		}
		pages = append(packed, pages[start+len(run):]...)
	}
	return pages, true
}

// looseRun returns the first few pages whose entries would fit in fewer, or nil.
func looseRun(pages []*Page) []*Page {
	needed, bytes, entries := 1, 0, 0
	for i, p := range pages {
		for e := range p.len() {
			size := int(p.offsets[e+1] - p.offsets[e])
			if entries > 0 && !fitsPage(bytes+size, entries+1) {
				needed, bytes, entries = needed+1, 0, 0
			}
			bytes, entries = bytes+size, entries+1
		}
		if needed <= i {
			return pages[:i+1]
		}
	}
	return nil
}

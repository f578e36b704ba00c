package collection

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestEditsDoWhatTheyWouldToASlice(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		random, serial, widest := rand.New(rand.NewPCG(seed, 0)), 0, []int{1, 100, 2 * PageBytes}[seed%3]
		c, head, slots := Open(NamesThenValues, nil), Head(nil), map[Slot][]byte{}
		var want []Entry
		for range 100 {
			var edits []Edit
			for end := len(want); end >= 0 && len(edits) < 3; end = edits[len(edits)-1].From - 1 {
				edit := Edit{From: random.IntN(end + 1)}
				edit.To = min(end, edit.From+random.IntN(1+random.IntN(40)))
				for range random.IntN(30) {
					serial++
					edit.With = append(edit.With, Entry{fmt.Append(nil, serial), make([]byte, random.IntN(widest)>>random.IntN(8))})
				}
				edits, want = append(edits, edit), slices.Replace(want, edit.From, edit.To, edit.With...)
			}
			before := Bytes(c.Pages())
			c.Apply(edits...)
			expectEntries(t, c, want)

			next, fresh := head.Next(1, c.Pages(), before)
			for slot := range head.Without(next) {
				delete(slots, slot)
			}
			for _, p := range fresh {
				slots[p.Slot] = p.Data
			}
			var stored []byte
			for slot := range next.Pages() {
				stored = append(stored, slots[slot]...)
			}
			if head = next; !bytes.Equal(stored, Join(c.Pages())) {
				t.Fatalf("seed %d: the slots do not hold the collection", seed)
			}
		}
	}
}

func expectEntries(t *testing.T, c *Collection, want []Entry) {
	t.Helper()
	var data []byte
	for rank, e := range want {
		if data = c.layout.Append(data, e); rank%7 == 0 && c.Find(e.Name)[0].Rank != rank {
			t.Fatalf("%s is not found at %d", e.Name, rank)
		}
	}
	if c.Len() != len(want) || !bytes.Equal(Join(c.pages), data) || c.Find([]byte("none"))[0].Exists() {
		t.Fatalf("it has %d entries, and not the %d that it should", c.Len(), len(want))
	}
	for i, p := range c.pages {
		if p.len() > 1 && !fitsPage(len(p.Data), p.len()) {
			t.Fatalf("a page has %d entries in %d bytes", p.len(), len(p.Data))
		}
		if i > 0 && fitsPage(len(c.pages[i-1].Data)+len(p.Data), c.pages[i-1].len()+p.len()) {
			t.Fatalf("pages %d and %d would fit in one", i-1, i)
		}
	}
}

// Any two neighbours pass one of a page's two limits.
func TestThereAreSlotsForTheMostPages(t *testing.T) {
	if most := 2*(MaxBytes/PageBytes+MaxEntries/pageEntries) + 1 + mostSpares; most > Slots {
		t.Errorf("a collection may have %d pages", most)
	}
}

func TestALogFillsItsPagesFromEitherEnd(t *testing.T) {
	const entries, entryBytes = 2000, 32
	for _, atEnd := range []int{0, 1} {
		c := Open(Names, nil)
		for i, pushed := 0, 1; i < entries; i, pushed = c.Len(), min(pushed+1, entries-c.Len()) {
			c.Apply(Edit{From: i * atEnd, To: i * atEnd, With: slices.Repeat([]Entry{{Name: make([]byte, entryBytes-1)}}, pushed)})
		}
		if want := entries*entryBytes/PageBytes + 1; len(c.Pages()) != want {
			t.Errorf("it has %d pages, and needs %d", len(c.Pages()), want)
		}
	}
}

func TestALogThatSlidesNeedsNoNewSlot(t *testing.T) {
	for entries := 400; entries < 1500; entries += 70 {
		c, head := Open(Names, nil), Head(nil)
		for i := range entries + 300 {
			slides, before := min(i/entries, 1), Bytes(c.Pages())
			c.Apply(Edit{To: slides}, Edit{From: c.Len(), To: c.Len(), With: []Entry{{Name: fmt.Appendf(nil, "%033d", i)}}})
			next, _ := head.Next(1, c.Pages(), before)
			if slides == 1 && (len(next) > len(head) || slices.Collect(next.Without(head)) != nil) {
				t.Fatalf("a log of %d took more room at entry %d", entries, i)
			}
			head = next
		}
	}
}

func TestACacheKeepsWhatIsUsedAndStaysSmall(t *testing.T) {
	cache, used := Cache{Bytes: 10 * PageBytes}, &Page{Data: []byte("used")}
	cache.Add(used)
	for i := range 100 {
		cache.Add(&Page{Data: fmt.Append(nil, i)})
		if held := len(cache.recent) + len(cache.older); cache.Get(used.sum()) != used || held > 20 {
			t.Fatalf("after %d others it holds %d pages", i, held)
		}
	}
}

package collection

import (
	"slices"
	"testing"
)

// Version 0.2 kept only two spares, however many pages shared a slot.
func TestAHeadThatLacksSparesShrinksWithoutNewOnes(t *testing.T) {
	c, head := Open(Names, nil), Head{1}
	c.Apply(Edit{With: slices.Repeat([]Entry{{Name: []byte("10.0.0.1")}}, 8000)})
	var digests []Digest
	for _, p := range c.Pages() {
		if !slices.Contains(digests, p.sum()) {
			digests = append(digests, p.digest)
		}
		head = head.with(Slot(slices.Index(digests, p.digest)), p.digest)
	}
	head = head.with(Slots-1, Digest{}).with(Slots-2, Digest{})
	for c.Len() > 100 {
		before := Bytes(c.Pages())
		c.Apply(Edit{To: 7}, Edit{From: c.Len() - 30, To: c.Len()})
		next, _ := head.Next(1, c.Pages(), before)
		if added := slices.Collect(next.Without(head)); added != nil {
			t.Fatalf("at %d entries it takes the new slots %v", c.Len(), added)
		}
		head = next
	}
}

// RENAME writes all the pages under a key that has none.
func TestTheLongestListOfEqualEntriesFitsOneWrite(t *testing.T) {
	const entryBytes = PageBytes/2 + 1 // so that each takes a page
	c := Open(Names, nil)
	c.Apply(Edit{With: slices.Repeat([]Entry{{Name: make([]byte, entryBytes)}}, MaxBytes/(entryBytes+2))})
	if _, fresh := Head(nil).Next(1, c.Pages(), 0); len(fresh) > 20 {
		t.Errorf("it writes %d records", len(fresh))
	}
}

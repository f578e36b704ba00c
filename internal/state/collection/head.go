package collection

import (
	"encoding/binary"
	"iter"
)

// Head is the value of a large collection's key: a byte for its type, and then a slot and a
// digest for each page. So whoever finds a head unchanged knows that its pages are. Pages with
// the same bytes share a slot. Spare slots come last, with a digest of zero. This is part of the disk format.
type Head []byte

// Slot tells the records of one key's pages apart.
type Slot uint16

// Slots is how many there are. That is more than the pages of any collection.
const Slots = 2048

const slotBytes, listingBytes = 2, 2 + len(Digest{})

// Valid reports whether the other methods can be used. An empty head, which lists nothing, is not valid.
func (h Head) Valid() bool {
	if len(h) <= 1 || (len(h)-1)%listingBytes != 0 {
		return false
	}
	for slot := range h.listings() {
		if slot >= Slots {
			return false
		}
	}
	return true
}

// Type is the kind of value that the collection would be if it were small.
func (h Head) Type() byte { return h[0] }

// Len counts its pages and its spare slots.
func (h Head) Len() int { return len(h) / listingBytes }

// Records counts its slots, each once.
func (h Head) Records() (count int) {
	for range h.Without(nil) {
		count++
	}
	return count
}

// Pages yields them in order.
func (h Head) Pages() iter.Seq2[Slot, Digest] {
	return func(yield func(Slot, Digest) bool) {
		for slot, digest := range h.listings() {
			if digest == (Digest{}) || !yield(slot, digest) {
				return
			}
		}
	}
}

func (h Head) listings() iter.Seq2[Slot, Digest] {
	return func(yield func(Slot, Digest) bool) {
		for at := 1; at+listingBytes <= len(h); at += listingBytes {
			if !yield(Slot(binary.LittleEndian.Uint16(h[at:])), Digest(h[at+slotBytes:])) {
				return
			}
		}
	}
}

// Lists reports whether the slot has a record.
func (h Head) Lists(slot Slot) bool {
	for listed := range h.listings() {
		if listed == slot {
			return true
		}
	}
	return false
}

// Without yields the slots that it lists and another head does not, each once.
func (h Head) Without(other Head) iter.Seq[Slot] {
	return func(yield func(Slot) bool) {
		var seen [Slots]bool
		for slot := range other.listings() {
			seen[slot] = true
		}
		for slot := range h.listings() {
			if !seen[slot] && !yield(slot) {
				return
			}
			seen[slot] = true
		}
	}
}

// Placed is a page that must be written to a slot.
type Placed struct {
	*Page
	Slot Slot
}

// Next returns the head of a collection that takes this one's place, and the pages that this one lacks.
// Those get the slots of the pages that they replace, so a change that adds no page needs no new record.
// ownBytes is the size of this one's collection.
func (h Head) Next(valueType byte, pages []*Page, ownBytes int) (next Head, fresh []Placed) {
	slots := make(map[Digest]Slot, len(pages))
	for slot, digest := range h.listings() {
		slots[digest] = slot
	}
	var taken [Slots]bool
	lacking, distinct := 0, make(map[Digest]struct{}, len(pages))
	for _, p := range pages {
		slot, stays := slots[p.sum()]
		if _, seen := distinct[p.digest]; stays {
			taken[slot] = true
		} else if !seen {
			lacking++
		}
		distinct[p.digest] = struct{}{}
	}
	spares := max(h.recordsFor(pages, lacking, ownBytes)-len(distinct), 0)
	free := h.freeSlots(&taken, lacking+spares)
	next = append(make(Head, 0, 1+(len(pages)+spares)*listingBytes), valueType)
	for _, p := range pages {
		slot, placed := slots[p.digest]
		if !placed {
			slot = free[len(fresh)]
			slots[p.digest], fresh = slot, append(fresh, Placed{p, slot})
		}
		next = next.with(slot, p.digest)
	}
	for _, slot := range free[len(fresh):][:spares] {
		if next = next.with(slot, Digest{}); !h.Lists(slot) {
			fresh = append(fresh, Placed{&Page{Data: []byte{0}}, slot})
		}
	}
	return next, fresh
}

func (h Head) with(slot Slot, digest Digest) Head {
	return append(binary.LittleEndian.AppendUint16(h, uint16(slot)), digest[:]...)
}

const mostSpares = 2

// recordsFor is how many slots the next head has, unless its pages need more. Those that it does not use let a log
// slide in a store that is full. Such a log begins a page at one end before it has emptied one at the other. And pages that
// share a slot come to differ, so each has a spare. Only a collection that grows asks for new spares.
func (h Head) recordsFor(pages []*Page, lacking, ownBytes int) int {
	records, bytes := h.Records(), Bytes(pages)
	forSize := (bytes+PageBytes-1)/PageBytes + mostSpares
	wanted := min(max(forSize, records, len(pages)), len(pages)+mostSpares)
	if bytes <= ownBytes {
		return min(wanted, records)
	}
	// A head may lack hundreds, if it is of version 0.2 or has just been renamed. It gets a few with each write, so that those stay small.
	const mostForNewPages = 16
	addedPages := len(pages)
	for range h.Pages() {
		addedPages--
	}
	return min(wanted, records+min(max(addedPages, 0), lacking+mostForNewPages)+mostSpares)
}

// freeSlots returns at least so many that are not taken, beginning with those that the head lists.
func (h Head) freeSlots(taken *[Slots]bool, count int) (free []Slot) {
	offer := func(slot Slot) {
		if !taken[slot] {
			taken[slot], free = true, append(free, slot)
		}
	}
	for slot := range h.listings() {
		offer(slot)
	}
	for slot := Slot(0); len(free) < count; slot++ {
		offer(slot)
	}
	return free
}

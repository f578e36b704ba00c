package table

import (
	"math/bits"
	"unsafe"
)

// slot is a tag and a record's place; zero if empty. The tag is all that a
// split or a merge needs, so neither touches a record.
type slot uint64

func newSlot(tag uint32, at offset) slot { return slot(tag)<<offsetBits | slot(at/fineStep) }
func (s slot) tag() uint32               { return uint32(s >> offsetBits) }
func (s slot) offset() offset            { return offset(s&(1<<offsetBits-1)) * fineStep }

func (s slot) turned(by int) uint64 { return bits.RotateLeft64(uint64(s), by) }

// slotRange has the slots in use whose tags lie in a range. It tests one with no branch, since that is a coin toss.
type slotRange struct{ first, width slot }

// slotsOfTags leaves until out. The end of the last tag wraps round, harmlessly.
func slotsOfTags(from, until uint32) slotRange {
	first := max(newSlot(from, 0), 1)
	return slotRange{first, newSlot(until, 0) - first}
}

func (r slotRange) has(s slot) bool { return s-r.first < r.width }

// row is one cache line of the index, with its own check. To find a key, to be sure that it is absent, to add it
// or to remove it mostly takes that line alone.
//
// A slot whose row is full goes on to another, by one of eight routes. The rows that it has passed count it,
// so a search ends at the first row that none has passed on its route, and no slot ever moves.
type row struct {
	slots [rowSlots]slot
	// passed has four bits for each route. A count that reaches manyPassed stays there.
	passed uint32
	check  uint32
}

const (
	rowSlots, routes = 7, 8
	rowBytes         = offset(unsafe.Sizeof(row{}))
	manyPassed       = 15
)

// checkFor multiplies each word by an odd number of its own, so that any flipped bit reaches the top of the sum.
// Each is turned by its own amount first, or the same high bit could fail in two words and cancel.
// The seed says which row this should be, so a damaged directory cannot pass another off for it.
func (r *row) checkFor(seed uint64) uint32 {
	s := &r.slots
	sum := s[0].turned(8)*0x9e3779b97f4a7c15 + s[1].turned(16)*0xc2b2ae3d27d4eb4f + s[2].turned(24)*0xd6e8feb86659fd93 + s[3].turned(32)*0xa0761d6478bd642f +
		s[4].turned(40)*0xe7037ed1a0b428db + s[5].turned(48)*0x8ebc6af09c88c6e3 + s[6].turned(56)*0x589965cc75374cc3
	return uint32((sum + uint64(r.passed)*0x94d049bb133111eb + seed*0xbf58476d1ce4e5b9) >> 32)
}

func (r *row) seal(seed uint64) { r.check = r.checkFor(seed) }

func (r *row) verify(seed uint64) {
	if r.check != r.checkFor(seed) {
		panic(Damage("the index"))
	}
}

// indexOf returns -1 if the row has no such slot.
func (r *row) indexOf(wanted slot) int {
	at := -1
	for i, s := range &r.slots {
		if s == wanted {
			at = i
		}
	}
	return at
}

// anyOf returns a slot with that tag, or zero if the row has none. It is written out, since a loop takes twice the steps.
func (r *row) anyOf(tag uint32) slot {
	s, least := &r.slots, newSlot(tag, fineStep)
	// Only a slot with the tag is left with its place alone. Others, and an empty one, are beyond that or wrap round.
	nearest := min(s[0]-least, s[1]-least, s[2]-least, s[3]-least, s[4]-least, s[5]-least, s[6]-least)
	if nearest >= 1<<offsetBits-1 {
		return 0
	}
	return least + nearest
}

func (r *row) passedOn(route uint32) uint32 { return r.passed >> (route % routes * 4) & manyPassed }

func (r *row) countPassed(route uint32, by int8) {
	if r.passedOn(route) != manyPassed {
		r.passed += uint32(by) << (route % routes * 4)
	}
}

// way goes through the rows of a segment in which a tag may be. With more fields it would not be kept in registers.
type way struct {
	// first is the place of the segment's first row, and firstSeed its seed.
	first     offset
	firstSeed uint64
	tag, row  uint32
}

// strides have no factor in common with segmentRows, so each route leads through all rows.
var strides = [routes]uint32{1, 5, 11, 17, 23, 38, 47, 62}

// firstRowOf depends on all of a tag, since those of one segment begin alike.
func firstRowOf(tag uint32) uint32 { return uint32(uint64(tag*0x9e3779b1) * segmentRows >> 32) }

func wayIn(segment offset, seed uint64, tag uint32) way {
	return way{first: segment + rowsBegin, firstSeed: seed, tag: tag, row: firstRowOf(tag)}
}

func (w *way) place() offset { return w.first + offset(w.row)*rowBytes }
func (w *way) seed() uint64  { return w.firstSeed + uint64(w.row) }
func (w *way) route() uint32 { return w.tag % routes }

// step reports whether there was another row.
func (w *way) step() bool {
	if w.row += strides[w.route()]; w.row >= segmentRows {
		w.row -= segmentRows
	}
	return w.row != firstRowOf(w.tag)
}

// stepBeyond reports whether a search must go on after a row.
func (w *way) stepBeyond(r *row) bool { return r.passedOn(w.route()) != 0 && w.step() }

func rowOn(memory []byte, w *way) *row { return (*row)(unsafe.Pointer(&memory[w.place()])) }

// change finds a slot, which is zero for a free one, and gives it another value. Each row before it counts so many more that have passed.
func (x *index) change(w way, from, to slot, passing int8) {
	for more := true; more; more = w.step() {
		r := rowOn(x.arena.memory, &w)
		r.verify(w.seed())
		if i := r.indexOf(from); i >= 0 {
			r.slots[i] = to
			r.seal(w.seed())
			return
		}
		r.countPassed(w.route(), passing)
		r.seal(w.seed())
	}
	panic(Damage("the slot of a record"))
}

// slotsAt yields every slot of a position.
func (x *index) slotsAt(p Position, yield func(slot) bool) {
	w, more := x.wayTo(p)
	for wanted := slotsOfTags(p.tag(), p.tag()+1); more; {
		r := rowOn(x.arena.memory, &w)
		r.verify(w.seed())
		for _, s := range &r.slots {
			if wanted.has(s) && !yield(s) {
				return
			}
		}
		more = w.stepBeyond(r)
	}
	for _, s := range x.spilledBetween(p.chunk(), p.tag(), p.tag()+1) {
		if !yield(s) {
			return
		}
	}
}

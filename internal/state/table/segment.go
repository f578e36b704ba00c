package table

import "unsafe"

// segment is a small hash table. It holds the tags that begin with the same depth bits as its first.
// Only what takes a segment as a whole reads its head.
type segment struct {
	segmentHead
	headCheck uint32
	_         [36]byte
	rows      [segmentRows]row
}

type segmentHead struct {
	first Position
	depth uint32
}

const (
	// A segment takes 4 KiB, less the link with which a page begins. Its rows then lie in whole cache lines.
	segmentRows   = 63
	segmentSlots  = segmentRows * rowSlots
	segmentBytes  = int(unsafe.Sizeof(segment{}))
	segmentStride = 4 << 10
	rowsBegin     = offset(unsafe.Offsetof(segment{}.rows))

	_ = uint(segmentBytes+linkBytes-segmentStride) + uint(segmentStride-linkBytes-segmentBytes)

	// A growing index thus costs 10 to 20 bytes a record, and a shrinking one up to 24.
	splitAt = 410
	mergeAt = 340 // in two segments together
)

// span is how many positions the segment covers.
func (h segmentHead) span() Position { return 1 << (tagBits - h.depth) }

// end is the tag after the last that it covers.
func (h segmentHead) end() uint32 { return h.first.tag() + uint32(h.span()) }

func (h segmentHead) check() uint32 { return CheckOfWords(uint64(h.first), uint64(h.depth), 0) }

// seedOf is that of the first row, in the segment of that depth which covers a position. No two rows have the same.
func seedOf(p Position, depth uint32) uint64 {
	return (uint64(p)>>((tagBits-depth)&63)<<5|uint64(depth))<<6 + 1
}

func (s *segment) checkHead() {
	if s.headCheck != s.check() {
		panic(Damage("the head of a segment"))
	}
}

func (s *segment) checkRows() {
	seed := seedOf(s.first, s.depth)
	for i := range s.rows {
		s.rows[i].verify(seed + uint64(i))
	}
}

// segmentSpace has room for the slots of a segment, and one more.
type segmentSpace [segmentSlots + 1]slot

// slotsIn checks nothing. Every slot is copied and only those that are wanted are counted, which needs no branch.
func (s *segment) slotsIn(wanted slotRange, space *segmentSpace) []slot {
	n := 0
	for i := range s.rows {
		for _, each := range &s.rows[i].slots {
			if space[n] = each; wanted.has(each) {
				n++
			}
		}
	}
	return space[:n]
}

// all returns the slots that are in use, checked.
func (s *segment) all(space *segmentSpace) []slot {
	s.checkRows()
	return s.slotsIn(slotsOfTags(0, 1<<tagBits), space)
}

// build makes the segment anew.
func (s *segment) build(head segmentHead, slots []slot) {
	if len(slots) > segmentSlots {
		panic(Damage("the count of a segment's slots"))
	}
	*s = segment{segmentHead: head, headCheck: head.check()}
	var used [segmentRows]uint8
	for _, each := range slots {
		w := wayIn(0, 0, each.tag())
		for ; used[w.row] == rowSlots; w.step() {
			s.rows[w.row].countPassed(w.route(), 1)
		}
		s.rows[w.row].slots[used[w.row]] = each
		used[w.row]++
	}
	seed := seedOf(head.first, head.depth)
	for i := range s.rows {
		s.rows[i].seal(seed + uint64(i))
	}
}

// partition puts first the slots that belong in the lower half of a segment of that depth, and counts them.
func partition(slots []slot, depth uint32) (lower int) {
	for i, s := range slots {
		slots[i], slots[lower] = slots[lower], s
		lower += int(^s.tag() >> (tagBits - depth - 1) & 1)
	}
	return lower
}

package wal

import (
	"cmp"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
)

// A write takes one sync if its tail goes into the same file as its group. The last pages of
// that file are free until the log gets there, and hold two slots, which take turns:
//
//	[ .. groups | seal |        free        | tail  tail  parity | tail  tail  parity ]
//
// Under one sync a slot may reach the disk without its group. So the newest slot proves only that
// the log was durable up to where its group starts, and that group may be torn, or may have been
// acknowledged and have rotted since. Nothing tells which. Instead the slot makes any one page
// dispensable: it has the tail twice, and the parity of the pages that the group has filled. A
// group that is whole, or that the parity makes whole, is kept. Any other is taken for torn.
//
// The slots count only while the tail file refers to them. So old ones mislead nobody, and
// to lose both is damage. It is made to do so by a write of two steps, which fills both slots.
// Before the next such write it gets the tail back.
const (
	tailCopies = 2
	slotBytes  = (tailCopies + 1) * pageBytes
	slotCount  = 2
	// mostSlotFileBytes is how far the numbers in a slot reach.
	mostSlotFileBytes = 1 << 32
)

// A slot is a tail that may have been written together with the group before it.
//
//	end, within the file (4) | end - start (4) | filledSum (4) | checksum (4) | the copy | zeros
type slot struct {
	tail
	// start is how far the log was durable before. It is the end, if there is no group in doubt.
	start Position
	// filledSum and parity are of the pages that the group has filled.
	filledSum uint32
	parity    []byte
}

// slotAt returns where a slot of the file begins.
func (f file) slotAt(turn int) Position {
	return f.end - Position(f.bytes()%pageBytes) - Position(slotCount-turn)*slotBytes
}

// hasSlotsBeyond reports whether the file has room for slots after a log that ends there, and its seal.
func (f file) hasSlotsBeyond(end Position) bool {
	return f.bytes() > slotCount*slotBytes && f.bytes() < mostSlotFileBytes && end < f.slotAt(0)
}

// pageSum is added up over pages, so that one of them can be exchanged without reading the rest again.
func (s secret) pageSum(page []byte, at Position) uint32 {
	return uint32(xxh3.HashSeed(page, s.mark(at)))
}

// slotSum depends on the file's position, so that what a reused file held before never passes.
func slotSum(h header, page []byte, f file, s secret) uint32 {
	return h.sumWith(page) ^ uint32(s.mark(f.start+1)>>32)
}

func (s slot) appendTo(dst []byte, f file, key secret) []byte {
	var h [headerBytes]byte
	binary.LittleEndian.PutUint32(h[0:], uint32(s.end-f.start))
	binary.LittleEndian.PutUint32(h[4:], uint32(s.end-s.start))
	binary.LittleEndian.PutUint32(h[8:], s.filledSum)
	binary.LittleEndian.PutUint32(h[12:], slotSum(h[:], s.page, f, key))
	for range tailCopies {
		dst = append(append(append(dst, h[:]...), s.page...), zeros[:pageBytes-headerBytes-len(s.page)]...)
	}
	return append(dst, s.parity...)
}

// parseSlot reads one copy of a slot's tail.
func parseSlot(page []byte, f file, key secret) (s slot, intact bool) {
	end, length := Position(binary.LittleEndian.Uint32(page)), Position(binary.LittleEndian.Uint32(page[4:]))
	if end%headerBytes != 0 || length > end || !f.hasSlotsBeyond(f.start+end) {
		return slot{}, false
	}
	s.end, s.page = f.start+end, page[headerBytes:][:end%pageBytes]
	s.start, s.filledSum = s.end-length, binary.LittleEndian.Uint32(page[8:])
	return s, header(page).sum() == slotSum(page, s.page, f, key)
}

// slotWriter is the writer's part in the slots.
type slotWriter struct {
	allowed bool
	state   slotState
	// turn is the slot to write next. The other is at rest.
	turn   int
	parity [pageBytes]byte
	buffer []byte
}

type slotState int

const (
	slotsUnused    slotState = iota // the tail file has the tail
	slotsConfirmed                  // the newest slot proves that all of the log is durable
	slotsInDoubt                    // it proves that of all but the last group
)

// AllowOneSync says whether later writes may use slots, which version 0.1 cannot read. It is for the writer to call.
func (l *Log) AllowOneSync(allowed bool) { l.slots.allowed = allowed }

// WantsConfirm reports whether Confirm has something to do. The writer must be at rest.
func (l *Log) WantsConfirm() bool { return l.slots.state == slotsInDoubt }

// Confirm records that the last group is durable, as the next Write would. After that no damage
// to it, however wide, passes for a torn write. It is for a writer that has nothing else to do.
func (l *Log) Confirm() error {
	if l.failure == nil && l.WantsConfirm() {
		files, end := l.Space.view()
		f := files.from(end)[0]
		if l.failure = l.writeSlot(f, slot{tail: tail{end: end, page: l.lastPage}, start: end}); l.failure == nil {
			l.failure = f.Sync()
		}
		l.slots.state = slotsConfirmed
	}
	return l.failure
}

// endInSlot is endAt with one sync.
func (l *Log) endInSlot(f file, end Position) error {
	s := slot{tail: l.tailAt(end), start: l.Space.end}
	at := end - Position(len(l.lastPage))
	clear(l.slots.parity[:])
	for page := range slices.Chunk(l.lastPage[:len(l.lastPage)-len(s.page)], pageBytes) {
		s.parity = l.slots.parity[:]
		subtle.XORBytes(s.parity, s.parity, page)
		s.filledSum += l.secret.pageSum(page, at)
		at += pageBytes
	}
	if err := l.writeSlot(f, s); err != nil {
		return err
	}
	if err := l.syncPages(end); err != nil {
		return err
	}
	l.slots.state = slotsInDoubt
	l.advance(s.tail)
	return nil
}

// enterSlots is endAt for the write after which the slots count.
func (l *Log) enterSlots(f file, end Position) error {
	t := l.tailAt(end)
	for range slotCount {
		if err := l.writeSlot(f, slot{tail: t, start: end}); err != nil {
			return err
		}
	}
	if err := l.syncPages(end); err != nil {
		return err
	}
	if err := l.syncTail(tail{end: end, inSlots: true}); err != nil {
		return err
	}
	l.slots.state = slotsConfirmed
	l.advance(t)
	return nil
}

// leaveSlots gives the tail file the tail, so that the slots may be overwritten.
func (l *Log) leaveSlots() error {
	if l.slots.state == slotsUnused {
		return nil
	}
	l.slots.state = slotsUnused
	return l.syncTail(l.tailAt(l.Space.end))
}

func (l *Log) writeSlot(f file, s slot) error {
	w := &l.slots
	at := f.slotAt(w.turn)
	w.buffer, w.turn = s.appendTo(w.buffer[:0], f, l.secret), (w.turn+1)%slotCount
	return ring{f}.write(w.buffer, at)
}

// tailInSlots returns the tail of a log whose slots have counted since it reached a position.
func (l *Log) tailInSlots(since Position) (tail, error) {
	slots, err := l.readSlots(since)
	if err != nil {
		return tail{}, err
	}
	if len(slots) == 0 {
		return tail{}, fmt.Errorf("nothing says how far beyond position %d the log was durable: %w", since, ErrDamaged)
	}
	newest := slices.MaxFunc(slots, func(a, b slot) int { return cmp.Or(cmp.Compare(a.end, b.end), cmp.Compare(a.start, b.start)) })
	if whole, err := l.mend(newest); whole || err != nil {
		return newest.tail, err
	}
	before := slices.IndexFunc(slots, func(s slot) bool { return s.end == newest.start })
	if before < 0 {
		return tail{}, fmt.Errorf("the log was durable up to position %d, and lacks the copy of that page: %w", newest.start, ErrDamaged)
	}
	return slots[before].tail, nil
}

// readSlots returns a slot for each copy of a tail that is intact.
func (l *Log) readSlots(since Position) (slots []slot, err error) {
	files := l.Space.ring.from(since)
	if len(files) == 0 || !files[0].hasSlotsBeyond(since) {
		return nil, nil
	}
	f := files[0]
	// The last group may have been acknowledged, so it must not be written again: a power cut could
	// garble all of it. Or its sync may have failed. So it counts only as far as the disk has it.
	if err := f.Reload(); err != nil {
		return nil, err
	}
	for turn := range slotCount {
		pages := slices.Collect(slices.Chunk(make([]byte, slotBytes), pageBytes))
		for i, page := range pages {
			if err := l.Space.ring.readOrZeros(page, f.slotAt(turn)+Position(i)*pageBytes); err != nil {
				return nil, err
			}
		}
		for _, page := range pages[:tailCopies] {
			if s, intact := parseSlot(page, f, l.secret); intact && s.start >= since {
				s.parity = pages[tailCopies]
				slots = append(slots, s)
			}
		}
	}
	return slots, nil
}

// mend reports whether the pages that a slot's group has filled are whole. If just one is not, it writes that one again.
func (l *Log) mend(s slot) (whole bool, err error) {
	// If one page is wrong, then flaw is by how much, and lacking is what that does to the sum.
	flaw, lacking := slices.Clone(s.parity), s.filledSum
	page := make([]byte, pageBytes)
	first, last := l.Space.ring.pageStart(s.start), l.Space.ring.pageStart(s.end)
	for at := first; at < last; at += pageBytes {
		if err := l.Space.ring.readOrZeros(page, at); err != nil {
			return false, err
		}
		subtle.XORBytes(flaw, flaw, page)
		lacking -= l.secret.pageSum(page, at)
	}
	for at := first; at < last && lacking != 0; at += pageBytes {
		if err := l.Space.ring.readOrZeros(page, at); err != nil {
			return false, err
		}
		wanted := l.secret.pageSum(page, at) + lacking
		if subtle.XORBytes(page, page, flaw); l.secret.pageSum(page, at) == wanted {
			return true, l.Space.ring.write(page, at)
		}
	}
	return lacking == 0, nil
}

// readOrZeros is for a page that a power cut may have left unreadable.
func (r ring) readOrZeros(page []byte, at Position) error {
	err := r.read(page, at)
	if errors.Is(err, ErrDamaged) {
		clear(page)
		return nil
	}
	return err
}

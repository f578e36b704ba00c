package events

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A feed is saved as records, each a name and a value. Pages are saved as they come and go. The
// rest is loose: it is saved only when the state is cut, which is nearly always at a barrier, where nothing waits.
//
// A replica that catches up may lay one peer's changes over another's cut, and the first need not have saved what waited
// at that cut. So whoever stores the records must end those that are Passing at the next barrier.
//
// A name begins with one of these. The values are part of the disk format.
const (
	recordHead    = iota
	recordPage    // then its first number, and one more byte if it is in a lane of alerts
	recordWaiting // then the event's identity
	recordDrained // then the key
)

// headBytes is the most that the head takes.
const headBytes = (4 + markedLanes) * binary.MaxVarintLen64

// Saver takes a record that has changed, and keeps no slice of it. One without a value is gone.
type Saver func(name, value []byte)

type saving struct {
	// loose has the names of the Passing records that a saved state may have, and due says that loose records may be out of date.
	loose map[string]struct{}
	due   bool
}

func pageName(lane int, first uint64) []byte {
	name := binary.AppendUvarint([]byte{recordPage}, first)
	if lane >= markedLanes {
		name = append(name, ofAlerts)
	}
	return name
}

// Passing reports whether a record counts only until the next barrier.
func Passing(name []byte) bool { return len(name) > 0 && name[0] >= recordWaiting }

func drainedName(key string) string { return string(rune(recordDrained)) + key }

// Spread is a number by which to spread records over chunks. Few names are a client's choice, and those only briefly.
func Spread(name []byte) uint32 {
	if first, size := binary.Uvarint(name[1:]); name[0] == recordPage && size > 0 {
		return spreadPage(first)
	}
	return crc32.Checksum(name, castagnoli)
}

func spreadPage(first uint64) uint32 { return uint32(first * 0x9e3779b97f4a7c15 >> 32) }

// SaveLoose brings the loose records up to date.
func (f *Feed) SaveLoose(save Saver) {
	if !f.saving.due {
		return
	}
	gone := f.saving.loose
	gone[string(rune(recordHead))] = struct{}{} // a feed that is back at its first size before any event has none
	f.saving = saving{loose: map[string]struct{}{}}
	f.showLoose(func(name, value []byte) {
		delete(gone, string(name))
		f.saving.loose[string(name)] = struct{}{}
		save(name, value)
	})
	for _, name := range slices.Sorted(maps.Keys(gone)) {
		save([]byte(name), nil)
	}
}

// Copy shows the records whose Spread falls in one of so many chunks. It reports false if one has been damaged in memory.
func (f *Feed) Copy(chunk, chunks uint32, show Saver) (sound bool) {
	for i := range f.lanes {
		for j := range f.lanes[i].pages {
			if p := &f.lanes[i].pages[j]; spreadPage(p.first)%chunks != chunk {
				continue
			} else if show(pageName(i, p.first), p.data); p.sum() != p.check {
				return false
			}
		}
	}
	f.showLoose(func(name, value []byte) {
		if Spread(name)%chunks == chunk {
			f.saving.loose[string(name)] = struct{}{} // so that the next changes correct the copy
			show(name, value)
		}
	})
	return true
}

func (f *Feed) showLoose(show Saver) {
	if f.next > 1 || f.waiting.lost != 0 || f.Size().Bytes != f.leastBytes {
		var head []byte
		for _, n := range [...]uint64{f.next, uint64(f.capacity), uint64(f.wantedBytes), uint64(f.waiting.lost)} {
			head = binary.AppendUvarint(head, n)
		}
		for i := range markedLanes {
			head = binary.AppendUvarint(head, f.lanes[i].lostThrough)
		}
		show([]byte{recordHead}, head)
	}
	var name []byte
	for _, list := range f.waiting.lanes {
		for _, encoded := range list {
			var e Event
			r := command.NewReader(encoded)
			e.read(&r)
			name = e.appendIdentity(append(name[:0], recordWaiting))
			show(name, encoded[len(name)-1:])
		}
	}
	for _, key := range slices.Sorted(maps.Keys(f.drained)) {
		show([]byte(drainedName(key)), f.drained[key].encoded())
	}
}

func (d drain) encoded() []byte {
	b := binary.AppendVarint(binary.AppendVarint(nil, int64(d.time)), d.left)
	if d.taken > 0 {
		b = binary.AppendVarint(b, d.taken)
	}
	return b
}

// AroundBytes is the most that whoever stores a record may add to it.
const AroundBytes = 16

// SavedBytes bounds the records together, as they are stored.
func (f *Feed) SavedBytes() int64 {
	const drainBytes = 3 * binary.MaxVarintLen64
	loose := headBytes + AroundBytes
	for _, list := range f.waiting.lanes {
		for _, encoded := range list {
			loose += len(encoded) + AroundBytes
		}
	}
	for key := range f.drained {
		loose += len(key) + drainBytes + AroundBytes
	}
	return f.bytes + int64(loose)
}

// Valid reports whether a feed could have saved a record. It is safe on any bytes.
func Valid(name, value []byte) bool { return load(nil, name, value) }

// Load adds a valid record to a new feed, in any order.
func (f *Feed) Load(name, value []byte) {
	if load(f, name, value); name[0] != recordPage {
		f.saving.loose[string(name)] = struct{}{}
	}
}

// Loaded follows the last Load.
func (f *Feed) Loaded(clock command.Time) {
	defer f.listEarlyLapses(clock)
	for f.waiting.dropOneBeyond(f.mostWaiting()) != nil { // an earlier cut may have left some that have given way since
	}
	for i := range f.lanes {
		l := &f.lanes[i]
		slices.SortFunc(l.pages, func(a, b page) int { return cmp.Compare(a.first, b.first) })
		for l.stale < len(l.pages) && l.pages[l.stale].newest <= clock-Quiet {
			l.stale++
		}
		for _, p := range l.pages[l.stale:] {
			f.index(i, &p)
		}
	}
}

// load only checks the record if the feed is nil.
func load(f *Feed, name, value []byte) (ok bool) {
	if len(name) == 0 {
		return false
	}
	r := command.NewReader(value)
	switch name[0] {
	case recordHead:
		ok = loadHead(cmp.Or(f, new(Feed)), &r) && len(name) == 1
	case recordPage:
		return loadPage(f, name, value)
	case recordWaiting:
		var e Event
		if ok = e.readWaiting(slices.Concat(name[1:], value)); f != nil {
			lane := e.laneIn(f.sectionOf(e.Kind))
			if at, wanted := f.waiting.placeFor(&e, lane); wanted {
				f.waiting.insert(&e, lane, at)
			}
		}
		return ok
	case recordDrained:
		d := drain{time: command.Time(r.Varint()), left: r.Varint()}
		if !r.Done() {
			d.taken = r.Varint()
		}
		if ok = command.ValidName(name[1:]); f != nil {
			f.drained[string(name[1:])] = d
		}
	}
	return ok && r.Done() && !r.Broken()
}

func loadHead(f *Feed, r *command.Reader) (ok bool) {
	f.next, f.capacity, f.wantedBytes, f.waiting.lost = r.Uvarint(), int64(r.Uvarint()), int64(r.Uvarint()), laneSet(r.Uvarint())
	for i := range markedLanes {
		f.lanes[i].lostThrough = r.Uvarint()
	}
	return f.next > 0 && f.capacity >= 0 && f.wantedBytes >= 0
}

func loadPage(f *Feed, name, value []byte) (ok bool) {
	first, size := binary.Uvarint(name[1:])
	var e Event
	p := page{first: first, end: first}
	for r := command.NewReader(value); !r.Done(); p.end++ {
		if !e.read(&r) {
			return false
		}
	}
	lane := e.markedLane()
	if len(name) > 1+size {
		lane = e.laneIn(ofAlerts)
	}
	if f != nil {
		p.newest, p.data = e.Time, bytes.Clone(value)
		f.addPage(lane, p)
	}
	return first > 0 && p.end > first && bytes.Equal(name, pageName(lane, first))
}

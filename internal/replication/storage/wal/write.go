package wal

import (
	"fmt"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
)

const (
	// Writes cover whole pages. Changing part of a page that the kernel does not
	// have in its cache would make it read the page first.
	pageBytes = disk.PhysicalSectorBytes
	// maxIdleBufferBytes keeps one huge group from holding memory for good.
	maxIdleBufferBytes = 8 << 20
)

// Write appends a group at the end of the log, which at must be, and returns
// once it is durable. After any error but ErrFull the log takes no more writes.
func (l *Log) Write(at Position, group []byte) error {
	if l.failure != nil {
		return l.failure
	}
	if !l.Space.replayed || at != l.Space.end {
		panic(fmt.Sprintf("wal: write at %d, but the log ends at %d (replayed: %t)", at, l.Space.end, l.Space.replayed))
	}
	if uint64(len(group)) >= sealLength || After(at, len(group)) > l.Space.Limit() {
		return ErrFull
	}
	l.failure = l.write(at, group)
	return l.failure
}

func (l *Log) write(at Position, group []byte) error {
	end := After(at, len(group))
	// The ring always holds the place of the seal.
	if err := l.Space.reach(end); err != nil {
		return err
	}
	if err := l.begin(); err != nil {
		return err
	}
	err := l.add(at, group)
	if cap(l.lastPage) > maxIdleBufferBytes {
		l.lastPage = slices.Clone(l.lastPage)
	}
	return err
}

// add takes as few syncs as the place of the group allows.
func (l *Log) add(at Position, group []byte) error {
	files, _ := l.Space.view()
	f, end := files.from(at)[0], After(at, len(group))
	inSlots := l.slots.allowed && f.hasSlotsBeyond(end)
	if !inSlots {
		if err := l.leaveSlots(); err != nil {
			return err
		}
	}
	l.lastPage = appendGroup(l.lastPage, l.secret, at, group)
	switch {
	case !inSlots:
		return l.endAt(end)
	case l.slots.state == slotsUnused:
		return l.enterSlots(f, end)
	}
	return l.endInSlot(f, end)
}

// endAt takes both steps of a write, for the pages in lastPage, which run up to end.
func (l *Log) endAt(end Position) error {
	if err := l.syncPages(end); err != nil {
		return err
	}
	return l.commit(l.tailAt(end))
}

// syncPages makes the pages in lastPage durable in the ring, with a seal at end.
func (l *Log) syncPages(end Position) error {
	files, _ := l.Space.view()
	l.lastPage = slices.Grow(l.lastPage, pageBytes)
	if err := files.writePages(appendSeal(l.lastPage, l.secret, end), end+headerBytes); err != nil {
		return err
	}
	return files.sync(end-Position(len(l.lastPage)), end+headerBytes)
}

// tailAt returns the tail of the pages in lastPage.
func (l *Log) tailAt(end Position) tail {
	files, _ := l.Space.view()
	return tail{end: end, page: l.lastPage[len(l.lastPage)-int(end-files.pageStart(end)):]}
}

// advance makes a tail, which is durable, the end of the log.
func (l *Log) advance(t tail) {
	l.lastPage = append(l.lastPage[:0], t.page...)
	l.Space.noteDurable(t.end)
}

// writePages writes p, which starts a page and ends at end, and zeros for the
// rest of its last page.
func (r ring) writePages(p []byte, end Position) error {
	start := end - Position(len(p))
	pageEnd := min(r.pageStart(end-1)+pageBytes, r.from(end - 1)[0].end)
	return r.write(append(p, zeros[:pageEnd-end]...), start)
}

func (r ring) pageStart(at Position) Position {
	return at - (at-r.from(at).start())%pageBytes
}

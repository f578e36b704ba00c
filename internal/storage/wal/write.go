package wal

import (
	"fmt"
	"slices"
)

const (
	// Writes cover whole pages. Changing part of a page that the kernel does not
	// have in its cache would make it read the page first.
	pageBytes = 4096
	// maxIdleBufferBytes keeps one huge group from holding memory for good.
	maxIdleBufferBytes = 8 << 20
)

// Write appends a group at the end of the log, which at must be, and returns
// once it is durable. After any error but ErrFull the log takes no more writes.
func (l *Log) Write(at Position, group []byte) error {
	if l.failure != nil {
		return l.failure
	}
	if !l.replayed || at != l.end {
		panic(fmt.Sprintf("wal: write at %d, but the log ends at %d (replayed: %t)", at, l.end, l.replayed))
	}
	if uint64(len(group)) >= sealLength || After(at, len(group)) > l.Limit() {
		return ErrFull
	}
	l.failure = l.write(at, group)
	return l.failure
}

func (l *Log) write(at Position, group []byte) error {
	end := After(at, len(group))
	// The ring always holds the place of the next header, so that Replay can
	// tell a missing last file from the end of the log.
	if err := l.reach(end); err != nil {
		return err
	}
	if err := l.saveSecret(); err != nil {
		return err
	}
	files, _ := l.view()
	pages := appendGroup(l.tail, l.secret, at, group)
	if err := files.writePages(pages, end); err != nil {
		return err
	}
	if err := files.sync(at, end); err != nil {
		return err
	}
	l.keepTail(pages, int(end-files.pageStart(end)))
	l.mu.Lock()
	l.end = end
	l.mu.Unlock()
	return l.seal(files)
}

// keepTail keeps the last n bytes of pages, for the next write to start with.
func (l *Log) keepTail(pages []byte, n int) {
	l.tail = append(pages[:0], pages[len(pages)-n:]...)
	if cap(l.tail) > maxIdleBufferBytes {
		l.tail = slices.Clone(l.tail)
	}
}

// seal puts a mark after the last group, which must be durable by now.
func (l *Log) seal(files ring) error {
	l.tail = slices.Grow(l.tail, pageBytes)
	return files.writePages(appendSeal(l.tail, l.secret, l.end), l.end+headerBytes)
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

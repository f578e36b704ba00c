package wal

import (
	"cmp"
	"errors"
	"fmt"
)

// Replay passes each the groups from from, which must be a position that the log
// has durably reached, and returns where the next one goes. A group is valid
// only during the call. All that is passed is durable, and
// a torn group at the end is gone for good.
//
// It must be called once, before anything else, and implies Release(from).
func (l *Log) Replay(from Position, each func(at Position, group []byte) error) (end Position, err error) {
	if l.Space.replayed {
		panic("wal: a second Replay")
	}
	switch {
	case l.hasSecretFile:
		end, err = l.scan(from, each)
	case from != 0:
		err = fmt.Errorf("the log is empty, but should reach position %d: %w", from, ErrDamaged)
	case len(l.Space.ring) > 0: // Files were prepared, and nothing was written.
		err = l.Space.checkFiles(0)
	}
	if err == nil {
		err = l.Space.trim(end)
	}
	if err != nil {
		return 0, err
	}
	l.Space.noteReplayed(from, end)
	return end, nil
}

// LimitReplay makes Replay fail with ErrTooLarge rather than read a larger group into memory.
func (l *Log) LimitReplay(groupBytes int) { l.mostReplayBytes = groupBytes }

func (l *Log) scan(from Position, each func(Position, []byte) error) (end Position, err error) {
	err = l.Space.checkFiles(from)
	if err == nil {
		// The end is made durable first, so that the caller never acts on a group that may yet be lost.
		err = l.settleEnd(from)
	}
	if l.salvaging && errors.Is(err, ErrDamaged) {
		return 0, cmp.Or(l.scanWhileSound(from, each), err)
	} else if err != nil {
		return 0, err
	}
	s := scanner{files: l.Space.ring, secret: l.secret, limit: l.Space.end, aheadBytes: readAheadBytes, mostBytes: l.mostReplayBytes}
	for end = from; end < s.limit; {
		group, err := s.group(end)
		if isNoGroup(err) {
			return 0, fmt.Errorf("the log has %v at position %d, but was durable up to %d: %w", err, end, s.limit, ErrDamaged)
		}
		if err == nil {
			err = each(end, group)
		}
		if err != nil {
			return 0, err
		}
		end = After(end, len(group))
	}
	return end, nil
}

// settleEnd finds where the log ends, and finishes whichever step of a write was interrupted.
func (l *Log) settleEnd(from Position) error {
	t, intact, err := l.openTail()
	if err != nil {
		return err
	}
	// It does not read ahead, since a sector beyond the end may have been left unreadable.
	s := &scanner{files: l.Space.ring, secret: l.secret, limit: l.Space.ring.end(), mostBytes: l.mostReplayBytes}
	if !intact || t.end < from {
		return l.endAtSeal(s, from)
	}
	if t.end >= l.Space.ring.end() || t.end-l.Space.ring.pageStart(t.end) != Position(len(t.page)) {
		return fmt.Errorf("the log lacks the file for position %d, up to which it was durable: %w", t.end, ErrDamaged)
	}
	l.lastPage = t.page
	group, err := s.group(t.end)
	if isTorn(err) {
		if err := s.requireLast(t.end, err); err != nil {
			return err
		}
		// The seal replaces the header of a torn group. Otherwise a later torn write
		// of similar bytes could complete it, after we have acted on its absence.
		return l.endAt(t.end)
	} else if err != nil {
		return err
	}
	// This group is written again. Its sync may have failed, and then no other will write it (see disk.File).
	end := After(t.end, len(group))
	l.lastPage = appendGroup(l.lastPage, l.secret, t.end, group)
	if end == l.Space.ring.end() {
		return fmt.Errorf("the log lacks the file after position %d: %w", end, ErrDamaged)
	}
	if _, err := s.group(end); !isTorn(err) && err != nil {
		return err
	} else if err == nil || err == errChecksum { // Only one group is ever ahead of the tail file, so that is an old one.
		return l.endAtSeal(s, from)
	} else if err := s.requireLast(end, err); err != nil {
		return err
	}
	return l.endAt(end)
}

// requireLast is for a place where the log seems to end, for the reason given. No group is begun
// before the last is durable. So if one follows, this is no torn write, but rot behind an old tail file.
func (s *scanner) requireLast(at Position, reason error) error {
	if reason == errSeal {
		return nil
	}
	ahead := scanner{files: s.files, secret: s.secret, limit: s.limit, aheadBytes: readAheadBytes}
	for next := at; ; {
		var found bool
		// What cannot be read may be the torn write itself.
		if next, found, _ = ahead.findMark(next + headerBytes); !found {
			return nil
		}
		if _, err := ahead.group(next); err == nil {
			return fmt.Errorf("the log has %v at position %d, and a later group at %d: %w", reason, at, next, ErrDamaged)
		}
	}
}

// isTorn reports whether err, met after the last durable group, can be the work of a power cut.
func isTorn(err error) bool { return isNoGroup(err) || errors.Is(err, ErrDamaged) }

// endAtSeal does without the tail file. That is written only while the ring is
// at rest, so unless both are damaged, the groups lead to a seal.
func (l *Log) endAtSeal(s *scanner, from Position) error {
	end := from
	group, err := s.group(end)
	for ; err == nil; group, err = s.group(end) {
		end = After(end, len(group))
	}
	if err != errSeal && isNoGroup(err) {
		return fmt.Errorf("%s does not say where the log ends, and it has %v at position %d: %w", tailName, err, end, ErrDamaged)
	} else if err != errSeal {
		return err
	}
	start := l.Space.ring.pageStart(end)
	page := make([]byte, end-start)
	if err := l.Space.ring.read(page, start); err != nil {
		return err
	}
	if err := l.Space.ring.sync(from, end+headerBytes); err != nil {
		return err
	}
	return l.commit(tail{end: end, page: page})
}

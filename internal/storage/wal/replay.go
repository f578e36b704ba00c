package wal

import "fmt"

// Replay passes each the groups from from, which must be a position that the log
// has durably reached, and returns where the next one goes. A group is valid
// only during the call. All that was passed is durable once Replay succeeds, and
// a torn group at the end is gone for good.
//
// It must be called once, before anything else, and implies Release(from).
func (l *Log) Replay(from Position, each func(at Position, group []byte) error) (end Position, err error) {
	if l.replayed {
		panic("wal: a second Replay")
	}
	switch {
	case l.hasSecretFile:
		end, err = l.scan(from, each)
	case from != 0:
		err = fmt.Errorf("the log is empty, but should reach position %d: %w", from, ErrDamaged)
	case len(l.ring) > 0: // Files were prepared, and nothing was written.
		err = l.checkFiles(0)
	}
	if err == nil {
		err = l.trim(end)
	}
	if err != nil {
		return 0, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.replayed, l.end, l.released = true, end, max(l.released, from)
	return end, nil
}

func (l *Log) scan(from Position, each func(Position, []byte) error) (end Position, err error) {
	if err := l.checkFiles(from); err != nil {
		return 0, err
	}
	s := scanner{files: l.ring, secret: l.secret, limit: l.ring.end(), aheadBytes: readAheadBytes}
	last := from // where the last group starts
	for end = from; ; {
		group, err := s.group(end)
		if isNoGroup(err) {
			if err := s.checkEnd(end, err); err != nil {
				return 0, err
			}
			if err := s.rewrite(last, end); err != nil {
				return 0, err
			}
			return end, l.resume(from, end)
		}
		if err == nil {
			err = each(end, group)
		}
		if err != nil {
			return 0, err
		}
		last, end = end, After(end, len(group))
	}
}

// checkFiles requires an unbroken run of files from from to the last. A gap
// before from has cost nothing needed, and the files behind it are removed.
func (l *Log) checkFiles(from Position) error {
	first := len(l.ring) - 1
	for first > 0 && l.ring[first-1].end == l.ring[first].start {
		first--
	}
	if from < l.ring[first].start || from >= l.ring.end() || from%headerBytes != 0 {
		return fmt.Errorf("the log from position %d lacks a file: %w", from, ErrDamaged)
	}
	for range first {
		if err := l.removeOldest(); err != nil {
			return err
		}
	}
	return nil
}

// checkEnd decides whether the log may end at end, where there is no group for
// the given reason.
func (s *scanner) checkEnd(end Position, reason error) error {
	if reason == errOverrun { // Files are durable before anything is written to them.
		return fmt.Errorf("the log's files end within the group at position %d: %w", end, ErrDamaged)
	}
	// Even a seal proves nothing: it may be what a lost write left in place.
	later, found, err := s.findMark(end + headerBytes)
	if found {
		return fmt.Errorf("the log has %v at position %d, but was durable up to %d: %w", reason, end, later, ErrDamaged)
	}
	return err
}

// rewrite writes the last group again, if there is one. Its sync may have failed,
// and then no other sync will write it (see disk.File). Earlier groups are safe,
// since the log takes no write after a failure.
func (s *scanner) rewrite(last, end Position) error {
	if last == end {
		return nil
	}
	group, err := s.group(last)
	if err != nil { // The kernel has dropped those pages since we read them.
		return fmt.Errorf("reading the group at position %d again: %w", last, err)
	}
	return s.files.write(appendGroup(nil, s.secret, last, group), last)
}

// resume makes end the end of the log, whatever happens next.
func (l *Log) resume(from, end Position) error {
	// A killed process leaves groups that can be read and are not durable.
	if err := l.ring.sync(from, end); err != nil {
		return err
	}
	start := l.ring.pageStart(end)
	l.tail = make([]byte, end-start)
	if err := l.ring.read(l.tail, start); err != nil {
		return err
	}
	l.mu.Lock()
	l.end = end
	l.mu.Unlock()
	// The seal replaces the header of a torn group. Otherwise a later torn write
	// of similar bytes could complete it, after we have acted on its absence.
	if err := l.seal(l.ring); err != nil {
		return err
	}
	return l.ring.sync(end, end+headerBytes)
}

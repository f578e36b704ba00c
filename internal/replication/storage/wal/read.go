package wal

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
)

// readAheadBytes is how much is read at once, so that small groups share a
// system call.
const readAheadBytes = 256 << 10

// The ways in which there can be no group at a position. What each means
// depends on who is looking.
var (
	errNoMark   = errors.New("no mark")
	errSeal     = errors.New("a seal")
	errChecksum = errors.New("a wrong checksum")
	errOverrun  = errors.New("a group that runs past the end")
)

func isNoGroup(err error) bool {
	return err == errNoMark || err == errSeal || err == errChecksum || err == errOverrun
}

// Read passes each the groups that start from from and before until, and stops
// before one that would take their total past maxBytes, unless it is the first.
// It returns where to go on. A group is valid only during the call.
//
// Any from is safe. If no group starts there, or none does any longer, the
// error is ErrGone, so that a peer's mistake never looks like damage here.
func (l *Log) Read(from, until Position, maxBytes int, each func(group []byte)) (next Position, err error) {
	files, end := l.Space.view()
	if from < files.start() || from > end || from%headerBytes != 0 {
		return from, ErrGone
	}
	s := scanner{files: files, secret: l.secret, limit: end, aheadBytes: min(max(maxBytes, 0), readAheadBytes)}
	for next = from; next < min(until, end); {
		group, err := s.group(next)
		if err != nil {
			return next, l.explain(err, next, next == from)
		}
		if maxBytes -= len(group); maxBytes < 0 && next != from {
			break
		}
		each(group)
		next = After(next, len(group))
	}
	return next, nil
}

// Oldest returns the first position that Read can start from.
func (l *Log) Oldest() Position {
	files, end := l.Space.view()
	s := scanner{files: files, secret: l.secret, limit: end, aheadBytes: readAheadBytes}
	if at, found, _ := s.findMark(files.start()); found {
		return at
	}
	return end
}

func (l *Log) explain(err error, at Position, first bool) error {
	files, _ := l.Space.view()
	switch {
	case at < files.start(), first && err == errNoMark:
		return ErrGone
	case isNoGroup(err):
		return fmt.Errorf("the log has %v at position %d: %w", err, at, ErrDamaged)
	}
	return err
}

// A scanner reads forward through the stream, no further than limit.
type scanner struct {
	files      ring
	secret     secret
	limit      Position
	aheadBytes int
	// mostBytes, unless it is zero, is the largest group that it may hold in memory.
	mostBytes int

	buffer   []byte
	bufferAt Position
}

// peek returns at least n bytes from at. They are valid until the next peek.
func (s *scanner) peek(at Position, n int) ([]byte, error) {
	if at+Position(n) > s.limit {
		return nil, errOverrun
	}
	if at < s.bufferAt || at+Position(n) > s.bufferAt+Position(len(s.buffer)) {
		size := int(min(Position(max(n, s.aheadBytes)), s.limit-at))
		s.buffer, s.bufferAt = slices.Grow(s.buffer[:0], size)[:size], at
		if err := s.files.read(s.buffer, at); err != nil {
			return nil, err
		}
	}
	return s.buffer[at-s.bufferAt:], nil
}

func (s *scanner) group(at Position) ([]byte, error) {
	p, err := s.peek(at, headerBytes)
	switch {
	case err != nil:
		return nil, err
	case header(p).mark() != s.secret.mark(at):
		return nil, errNoMark
	case header(p).length() == sealLength:
		return nil, errSeal
	}
	size := headerBytes + int(header(p).length())
	if s.mostBytes != 0 && size > s.mostBytes {
		return nil, s.checkInPieces(at, header(p), size)
	}
	if p, err = s.peek(at, size); err != nil {
		return nil, err
	}
	body := p[headerBytes:size:size]
	if header(p).sumWith(body) != header(p).sum() {
		return nil, errChecksum
	}
	return body, nil
}

// checkInPieces tells a group that is too large from one whose length is damaged.
func (s *scanner) checkInPieces(at Position, h header, size int) error {
	want, sum, end := h.sum(), h.sumWith(nil), at+Position(size)
	if end > s.limit {
		return errOverrun
	}
	for at += headerBytes; at < end; {
		n := min(int(end-at), readAheadBytes)
		p, err := s.peek(at, n)
		if err != nil {
			return err
		}
		sum, at = crc32.Update(sum, castagnoli, p[:n]), at+Position(n)
	}
	if sum != want {
		return errChecksum
	}
	return ErrTooLarge
}

// findMark looks for a mark at from or anywhere after it.
func (s *scanner) findMark(from Position) (at Position, found bool, err error) {
	for at = from; at < s.limit; {
		p, err := s.peek(at, headerBytes)
		if err != nil {
			return 0, false, err
		}
		// Most of a young log has never been written.
		if bytes.Count(p, []byte{0}) == len(p) {
			at += Position(len(p) - len(p)%headerBytes)
			continue
		}
		for ; len(p) >= headerBytes; p, at = p[headerBytes:], at+headerBytes {
			if header(p).mark() == s.secret.mark(at) {
				return at, true, nil
			}
		}
	}
	return 0, false, nil
}

package wal

import (
	"cmp"
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
)

// Peek passes each the groups that a Replay would, of a log that is not open, and writes nothing.
// It fails with ErrDamaged if groups may lie beyond one that cannot be read.
func Peek(folder disk.Folder, from Position, each func(group []byte)) error {
	l := &Log{Space: Space{folder: folder}, folder: folder}
	defer l.Close()
	if err := l.Space.openRing(); err != nil {
		return err
	}
	if err := l.loadSecret(); err != nil {
		return err
	}
	if !l.hasSecretFile && from == 0 {
		return nil
	} else if !l.hasSecretFile {
		return fmt.Errorf("the log is empty, but should reach position %d: %w", from, ErrDamaged)
	}
	end := from
	err := l.scanWhileSound(from, func(at Position, group []byte) error {
		each(group)
		end = After(at, len(group))
		return nil
	})
	if err = cmp.Or(err, l.Space.checkFiles(from)); err != nil {
		return err
	}
	s := scanner{files: l.Space.ring, secret: l.secret, limit: l.Space.ring.end()}
	_, reason := s.group(end)
	return s.requireLast(end, reason)
}

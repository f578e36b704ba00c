package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
)

// Findings is what a Scrub found that a log can outlive.
type Findings struct {
	// SecretRewritten means that the secret's file was damaged, and is whole again.
	SecretRewritten bool
	// DamagedGroup, if set, describes a group that Replay would stop at. It does
	// no harm once it has been released.
	DamagedGroup error
}

// Scrub checks all that the next Open and Replay will depend on. An error that
// matches ErrDamaged means that a file is missing or has the wrong size.
func (l *Log) Scrub() (found Findings, err error) {
	from, end := l.Space.needed()
	if end == 0 {
		return found, nil // the secret's file is still the writer's to make
	}
	if err := l.Space.checkNames(); err != nil {
		return found, err
	}
	if data, err := disk.ReadChecked(l.folder, secretName); err != nil || string(data) != string(l.secret.encode()) {
		if err := disk.WriteAtomic(l.folder, secretName, l.secret.encode()); err != nil {
			return found, err
		}
		found.SecretRewritten = true
	}
	found.DamagedGroup = l.checkGroups(from, end)
	return found, nil
}

func (s *Space) checkNames() error {
	s.growing.Lock()
	defer s.growing.Unlock()
	files, _ := s.view()
	for _, f := range files {
		if err := f.restoreSize(); err != nil {
			return err
		}
		name := fileName(f.start)
		if size, err := s.sizeOf(name); err != nil {
			return err
		} else if size != f.bytes() {
			return fmt.Errorf("%s has %d bytes: %w", name, size, ErrDamaged)
		}
	}
	_, err := s.sizeOf(tailName) // a ring that is at rest does without what it holds
	return err
}

// restoreSize fills a file up that has been cut short. What it has lost is then damage like any other, which a checkpoint replaces.
func (f file) restoreSize() error {
	if size, err := f.Size(); err != nil || size >= f.bytes() {
		return err
	}
	return errors.Join(f.Truncate(f.bytes()), f.Sync())
}

func (s *Space) sizeOf(name string) (int64, error) {
	named, err := s.folder.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf("%s is missing: %w", name, ErrDamaged)
	} else if err != nil {
		return 0, err
	}
	defer named.Close()
	return named.Size()
}

func (l *Log) checkGroups(from, end Position) error {
	files, _ := l.Space.view()
	s := scanner{files: files, secret: l.secret, limit: end, aheadBytes: readAheadBytes}
	for at := from; at >= files.start() && at < end; {
		group, err := s.group(at)
		if err != nil {
			if err = l.explain(err, at, false); errors.Is(err, ErrGone) {
				return nil // it was released meanwhile
			}
			return err
		}
		at = After(at, len(group))
	}
	return nil
}

// LacksFile reports that PutBack has something to do. It is for the writer to call, and says no rather than wait for the ring to grow.
func (l *Log) LacksFile() bool {
	if !l.Space.growing.TryLock() {
		return false
	}
	defer l.Space.growing.Unlock()
	files, _ := l.Space.view()
	return slices.ContainsFunc(files, func(f file) bool { return disk.IsMissing(l.folder, fileName(f.start)) }) ||
		l.tailFile != nil && disk.IsMissing(l.folder, tailName) || l.hasSecretFile && disk.IsMissing(l.folder, secretName)
}

// PutBack makes those of its files again that have been deleted. The log must be at rest, and is closed next.
func (l *Log) PutBack() (err error) {
	files, _ := l.Space.view()
	for _, f := range files {
		err = errors.Join(err, disk.PutBack(l.folder, fileName(f.start), f.File))
	}
	if l.tailFile != nil {
		err = errors.Join(err, disk.PutBack(l.folder, tailName, l.tailFile))
	}
	if l.hasSecretFile && disk.IsMissing(l.folder, secretName) {
		err = errors.Join(err, disk.WriteAtomic(l.folder, secretName, l.secret.encode()))
	}
	return err
}

package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
)

// The secret file holds the log's format version and its secret. It is written
// after the ring's first file and the tail file, and before the first group, so that
// the loss of either it or the ring cannot pass for a log that never began.
const (
	secretName    = namePrefix + "secret"
	formatVersion = 2
)

type secret uint64

// mark differs for every position. It is no cryptographic hash, and need not
// be: marks never leave the disk, so a forger has none to learn from.
func (s secret) mark(at Position) uint64 {
	const odd = 0x9e3779b97f4a7c15
	x := (at ^ uint64(s) ^ odd) * odd
	return (x ^ x>>32) * odd
}

func (l *Log) loadSecret() error {
	data, err := disk.ReadChecked(l.folder, secretName)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return l.checkNeverWritten()
	case err != nil:
		return err
	case len(data) != 9 || data[0] != formatVersion:
		return fmt.Errorf("%s: %w", secretName, disk.ErrVersion)
	case len(l.Space.ring) == 0:
		return fmt.Errorf("the log's files are missing: %w", ErrDamaged)
	}
	l.secret, l.hasSecretFile = secret(binary.LittleEndian.Uint64(data[1:])), true
	return nil
}

func (l *Log) checkNeverWritten() error {
	if len(l.Space.ring) == 0 {
		return nil
	}
	var first [headerBytes]byte
	if err := disk.ReadFull(l.Space.ring[0], first[:], 0); err != nil {
		return err
	}
	if l.Space.ring.start() != 0 || first != [headerBytes]byte{} {
		return fmt.Errorf("%s is missing: %w", secretName, ErrDamaged)
	}
	return nil
}

// begin makes the small files of a log that has never been written.
func (l *Log) begin() error {
	if l.hasSecretFile {
		return nil
	}
	l.hasSecretFile = true
	if err := l.createTail(); err != nil {
		return err
	}
	if err := l.commit(tail{}); err != nil {
		return err
	}
	return disk.WriteAtomic(l.folder, secretName, l.secret.encode())
}

func (s secret) encode() []byte {
	return binary.LittleEndian.AppendUint64([]byte{formatVersion}, uint64(s))
}

// Salt returns the one that the log began with.
func (l *Log) Salt() uint64 { return uint64(l.secret) }

package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/process/thread"
	"github.com/tallyhouse/tallyhouse/internal/replication/clock"
	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/wal"
)

// Copied is what CopyWithLog has found in a folder.
type Copied struct {
	// Lag is the label's, or else clock.UnknownLag.
	Lag clock.Lag
	// Damage is why the copy may lack some of the log's commands. It may be a Halt.
	Damage error

	bytes int64
}

// CopyWithLog copies a stopped replica's folder to an empty one, and there saves the commands that
// only its log holds, for Inspect. The original is left as it is, since it may be all that there is.
// skip has the places of Halts to leave out.
func CopyWithLog(dir, to string, skip ...string) (Copied, error) {
	return copyWithLog(dir, to, skip, slog.New(slog.DiscardHandler))
}

func copyWithLog(dir, to string, skip []string, log *slog.Logger) (c Copied, err error) {
	source, err := disk.OpenReadOnly(dir)
	if err != nil {
		return c, err
	}
	defer source.Close()
	l, err := label.Read(source, format.Supported)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrDamaged) {
		// A follower needs no id, and so can replay anybody's log.
		l = label.Label{Format: format.Supported.Newest, ID: label.FollowerID, Replicas: 1, Lag: clock.UnknownLag}
	} else if err != nil {
		return c, err
	}
	c.Lag = l.Lag
	folder, err := disk.OpenOS(to)
	if err != nil {
		return c, err
	}
	defer folder.Close()
	if err := c.copyFiles(source, folder); err != nil {
		return c, err
	}
	// A replay does all its work on the spot, so it needs neither workers nor peers.
	env := &realEnv{start: time.Now(), wall: time.Now, background: thread.StartBackground()}
	defer env.background.Close()
	err = saveLog(folder, l, c.bytes, skip, env, log)
	if _, halted := errors.AsType[*Halt](err); halted || errors.Is(err, disk.ErrDamaged) || errors.Is(err, errDamaged) {
		c.Damage, err = cmp.Or(c.Damage, err), nil
	}
	return c, err
}

func (c *Copied) copyFiles(from, to disk.Folder) error {
	names, err := from.List()
	for _, name := range names {
		if err == nil && (wal.Owns(name) || checkpoint.Owns(name)) {
			err = c.copyFile(from, to, name)
		}
	}
	return err
}

// copyFile leaves zeros where the disk cannot read, and in the rest of a sector that is cut short.
func (c *Copied) copyFile(from, to disk.Folder, name string) error {
	source, err := from.Open(name)
	if err != nil {
		return err
	}
	defer source.Close()
	size, err := source.Size()
	if err != nil {
		return err
	}
	target, err := to.Create(name)
	if err != nil {
		return err
	}
	c.bytes += size
	if wal.IsCutShort(name, size) {
		c.Damage = fmt.Errorf("%s has %d bytes: %w", name, size, disk.ErrDamaged)
		err = target.Truncate((size/disk.SectorBytes + 1) * disk.SectorBytes)
	}
	piece := make([]byte, 64*kib)
	for at := int64(0); at < size && err == nil; at += int64(len(piece)) {
		piece = piece[:min(int64(len(piece)), size-at)]
		err = disk.ReadFull(source, piece, at)
		if errors.Is(err, disk.ErrDamaged) {
			c.Damage, err = fmt.Errorf("%s: %w", name, err), nil
			clear(piece)
		}
		if err == nil {
			_, err = target.WriteAt(piece, at)
		}
	}
	return errors.Join(err, target.Close())
}

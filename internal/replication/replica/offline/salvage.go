package offline

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/bounds"
	"github.com/tallyhouse/tallyhouse/internal/replication/clock"
	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/datadir"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/localcopy"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/system"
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
	s, err := salvageSettings(folder, l, c.bytes, log)
	if err != nil {
		return c, err
	}
	env := &replayEnv{Env: system.NewEnv(time.Now)}
	defer env.Close()
	err = replica.Salvage(s, env, l, skip)
	if _, halted := errors.AsType[*shared.Halt](err); halted || errors.Is(err, disk.ErrDamaged) || errors.Is(err, localcopy.ErrDamaged) {
		c.Damage, err = cmp.Or(c.Damage, err), nil
	}
	return c, err
}

// replayEnv is for a replay, which does all its work on the spot, and so needs neither workers nor peers.
type replayEnv struct {
	system.Env
	neverCalled
}

type neverCalled struct{ shared.Env }

func (replayEnv) Worked(shared.Worker) time.Duration { return 0 }

// salvageSettings stand in for the replica's own, which are unknown.
func salvageSettings(folder disk.Folder, l label.Label, folderBytes int64, log *slog.Logger) (shared.Settings, error) {
	// These bounds size the buffers and the address space. They cannot judge the state, whose price has no relation to its files.
	ample := 32*folderBytes + 8<<30
	id, follows := l.ID, l.ID == label.FollowerID
	var plan bounds.Bounds
	var err error
	if follows {
		id = 0
		plan, err = bounds.PlanFollower(ample, ample)
	} else if err = datadir.CheckMembership(id, l.Replicas); err == nil {
		plan, err = bounds.Plan(ample, ample, l.Replicas)
	}
	plan.HoldsAnyState = true
	s := system.Settings(id, make([]string, l.Replicas), plan, log)
	s.Folder, s.Follow = folder, follows
	return s, err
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
	piece := make([]byte, 64<<10)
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

package offline

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/bounds"
	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/datadir"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/marker"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/wal"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// ErrNotEmpty is why Init and Restore refuse a folder that holds anything.
var ErrNotEmpty = errors.New("is in use")

// Init formats a founding replica's folder. It refuses one that is in use.
func Init(dir string, id, replicas int) error {
	return found(dir, id, replicas, format.Supported.Oldest, nil, requireEmpty, func(disk.Folder) error { return nil })
}

// InitGroup is Init for a replica of a group. That begins from a state with no keys, which says what it owns.
func InitGroup(dir string, id, replicas int, ownership *slot.Ownership) error {
	if ownership == nil {
		return Init(dir, id, replicas)
	}
	cover := foundingCover(ownership, format.Supported.Newest)
	cut := checkpoint.Cut{ID: cover.Base, Cover: cover.Encode(), Checkpoint: true}
	return Restore(dir, id, replicas, cover.Format, cut.Cover, func(store *checkpoint.Store) error {
		return store.Restore(cut, func(int) []byte { return nil })
	})
}

// InitUnattended is InitGroup for a step that runs before every start, and so also on a disk that replaces a lost one.
// Only other founders can tell that from a new cluster's, so it refuses to format a lone replica.
func InitUnattended(dir string, id, replicas int, ownership *slot.Ownership) error {
	if replicas > 1 {
		return InitGroup(dir, id, replicas, ownership)
	}
	folder, err := disk.OpenOS(dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	if err := requireEmpty(dir, folder); err != nil {
		return err
	}
	return fmt.Errorf("%s is empty, and a lone replica cannot tell a new cluster from a lost disk: for a new cluster, run init once without --if-empty; "+
		"otherwise start 'serve' on the empty folder if the cluster has other voters, or restore a backup", dir)
}

// Restore formats a founding replica's folder with a state of format f, which fill puts in
// its store. Run for every replica with the same state, it founds a new cluster.
// origin must differ for any two states, since it keeps their folders apart.
func Restore(dir string, id, replicas int, f format.Number, origin []byte, fill func(*checkpoint.Store) error) error {
	return found(dir, id, replicas, f, origin, requireEmpty, restoring(fill))
}

func restoring(fill func(*checkpoint.Store) error) func(disk.Folder) error {
	return func(folder disk.Folder) error { return withStore(folder, fill) }
}

// Inspect shows the saved state in a stopped replica's folder, and writes nothing there.
func Inspect(dir string, look func(*checkpoint.Store) error) error {
	folder, err := disk.OpenReadOnly(dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	if names, err := folder.List(); err != nil {
		return err
	} else if slices.Contains(names, label.DraftFile) && !slices.Contains(names, label.File) {
		return errors.New("a 'promote', 'restore' or 'init' has not finished in this folder: run that again, with the same file if it had one")
	}
	// A label that is lost or damaged says nothing against the state.
	if _, err := label.Read(folder, format.Supported); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, disk.ErrDamaged) {
		return err
	}
	return withStore(folder, look)
}

// withStore knows no --max-disk. It takes small segments, which suit any.
func withStore(folder disk.Folder, use func(*checkpoint.Store) error) error {
	store, err := checkpoint.Open(folder, checkpoint.Options{Chunks: 2 * bounds.Chunks, Bytes: bounds.MinDiskBytes})
	if err != nil {
		return err
	}
	defer store.Close()
	return use(store)
}

func found(dir string, id, replicas int, f format.Number, origin []byte, vacate func(dir string, folder disk.Folder) error, fill func(disk.Folder) error) error {
	if err := datadir.CheckMembership(id, replicas); err != nil {
		return err
	}
	folder, err := disk.OpenOS(dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	if err := vacate(dir, folder); err != nil {
		return err
	}
	l := label.Label{Format: f, ID: id, Replicas: replicas, Salt: rand.Uint64(), Name: lineage.Founded(replicas, origin), Home: disk.Home(dir)}
	return l.Found(folder, func() error {
		if err := fill(folder); err != nil {
			return err
		}
		return datadir.FoundLog(folder, l.Salt, 64<<10)
	})
}

// requireEmpty clears away what an interrupted founding has left.
func requireEmpty(dir string, folder disk.Folder) error {
	names, err := folder.List()
	if err != nil {
		return err
	}
	interrupted := slices.Contains(names, label.DraftFile)
	for _, name := range names {
		leftOver := disk.IsChecked(name, label.DraftFile) || interrupted && (wal.Owns(name) || checkpoint.Owns(name))
		if !leftOver && name != "lost+found" {
			return fmt.Errorf("%s %w: it holds %q, and only an empty folder can be formatted", dir, ErrNotEmpty, name)
		}
	}
	return datadir.Erase(folder)
}

// MarkFoundedAt is MarkFounded for a folder of this machine's.
func MarkFoundedAt(place marker.Place) error {
	folder, err := disk.OpenOS(place.Folder)
	if err != nil {
		return err
	}
	defer folder.Close()
	m, err := marker.Open(place)
	if err != nil {
		return err
	}
	return errors.Join(datadir.MarkFounded(folder, m), m.Close())
}

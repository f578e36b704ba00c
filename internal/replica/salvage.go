package replica

import (
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/format"
	"github.com/tallyhouse/tallyhouse/internal/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/storage/wal"
	"github.com/tallyhouse/tallyhouse/internal/thread"
)

// CopyWithLog copies a stopped replica's folder to an empty one, and there saves the commands that
// only its log holds, for Inspect. The original is left as it is, since it may be all that there is.
func CopyWithLog(dir, to string) error {
	source, err := disk.OpenOS(dir)
	if err != nil {
		return err
	}
	defer source.Close()
	l, err := readLabel(source, format.Supported)
	if err != nil {
		return err
	}
	names, err := source.List()
	if err != nil {
		return err
	}
	var bytes int64
	for _, name := range names {
		if wal.Owns(name) || checkpoint.Owns(name) {
			copied, err := copyFile(filepath.Join(dir, name), filepath.Join(to, name))
			if bytes += copied; err != nil {
				return err
			}
		}
	}
	folder, err := disk.OpenOS(to)
	if err != nil {
		return err
	}
	defer folder.Close()
	return saveLog(folder, l, bytes)
}

func copyFile(from, to string) (bytes int64, err error) {
	source, err := os.Open(from)
	if err != nil {
		return 0, err
	}
	defer source.Close()
	target, err := os.Create(to)
	if err != nil {
		return 0, err
	}
	bytes, err = io.Copy(target, source)
	return bytes, errors.Join(err, target.Close())
}

// saveLog replays the log as a start does, and cuts at its end.
func saveLog(folder disk.Folder, l label, folderBytes int64) error {
	// The replica's own bounds are unknown. These hold any likely state, and cost only address space.
	ample := 32*folderBytes + 8<<30
	config := Config{ID: l.id, Peers: make([]string, l.replicas), MaxDiskBytes: ample, MaxMemoryBytes: ample, Log: slog.New(slog.DiscardHandler)}
	s, err := config.settings()
	if err != nil {
		return err
	}
	s.Folder = folder
	s.complete()
	// A replay does all its work on the spot, so it needs neither workers nor peers.
	env := &realEnv{start: time.Now(), wall: time.Now, background: thread.StartBackground()}
	defer env.background.Close()
	n := newNode(s, env)
	defer n.Close()
	if err := n.load(&keptLabel{folder: folder, supported: s.Formats, label: l}); err != nil || n.saved.hollow() {
		return err
	}
	n.room.tellProtocol()
	if err := n.log.replay(n.applier.applyExtension, n.saved.saveDuringReplay); err != nil || n.Totals.applied == 0 {
		return err
	}
	n.saved.cut(false)
	return n.saved.saveWhile(n.saved.manager.Saving)
}

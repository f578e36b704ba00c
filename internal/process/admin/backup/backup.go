// Package backup fetches, verifies, exports and restores backups.
//
// A backup is one checkpoint: the state after a barrier, which every replica
// agrees on. So it is consistent across keys, holds whatever was acknowledged
// before it was asked for, and costs the cluster no pause.
package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// Summary describes a backup that was read to its end and found whole.
type Summary struct {
	CheckpointID uint64 `json:"checkpoint_id"`
	// Digest is the one that replicas show for the same state.
	Digest string `json:"digest"`
	// Taken is the cluster's agreed clock at the barrier.
	Taken time.Time `json:"taken"`
	// Format was in force then. It is zero in the backups of builds before the first release.
	Format format.Number `json:"format"`
	Keys   int64         `json:"keys"`
	Holds  int64         `json:"holds"`
}

func (s Summary) String() string {
	text := fmt.Sprintf("checkpoint %d of %s, digest %s: %s keys, %s open holds",
		s.CheckpointID, s.Taken.Format(time.RFC3339), s.Digest, status.Commas(s.Keys), status.Commas(s.Holds))
	if s.Format != 0 {
		text += fmt.Sprint(", in format ", s.Format)
	}
	return text
}

// Progress is told how many of a backup's chunks have been read.
type Progress func(done, total int)

// Verify reads a whole backup. The stream's checksums show that the bytes are
// those that were sent; the digests, computed afresh from the entries, show
// that they are the state that the replicas compared.
func Verify(r io.Reader, progress Progress) (Summary, error) {
	_, summary, err := read(r, progress, func(*quota.Entry) error { return nil })
	return summary, err
}

// read shows each entry of a backup, all keys before the holds unless it is of format 1.
func read(source io.Reader, progress Progress, each func(*quota.Entry) error) (cut checkpoint.Cut, s Summary, err error) {
	r := bufio.NewReaderSize(source, 1<<20)
	magic := make([]byte, len(checkpoint.BackupMagic))
	if _, err := io.ReadFull(r, magic); err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return cut, s, err
	}
	counting := func(e *quota.Entry) error {
		s.count(e)
		return each(e)
	}
	var digest uint64
	switch line := string(magic); {
	case line == checkpoint.BackupMagic:
		cut, digest, err = readChunks(r, progress, counting)
	case line == format1Magic:
		cut, digest, err = readFormat1(r, progress, counting)
	case strings.HasPrefix(line, "tallyhouse backup "):
		err = fmt.Errorf("%q: %w", line, disk.ErrVersion)
	default:
		err = fmt.Errorf("this is not a Tallyhouse backup: %w", checkpoint.ErrDamaged)
	}
	s.CheckpointID, s.Digest, s.Taken = cut.ID, fmt.Sprintf("%016x", digest), utc(cut.Clock)
	cover, _ := paxos.ParseCover(cut.Cover) // only a restore needs all of it
	s.Format = cover.Format
	return cut, s, err
}

func readChunks(r io.Reader, progress Progress, each func(*quota.Entry) error) (cut checkpoint.Cut, digest uint64, err error) {
	done, total := 0, 0
	digest, err = checkpoint.ReadBackup(r, func(c checkpoint.Cut, chunks int) error {
		cut, total = c, chunks
		// A later format may have entries that would pass for damage.
		if cover, _ := paxos.ParseCover(c.Cover); cover.Format > format.Supported.Newest {
			return format.Supported.Check("the backup", cover.Format)
		}
		return nil
	}, func(entries []byte) error {
		done++
		defer progress(done, total)
		return quota.ReadEntries(entries, each)
	})
	return cut, digest, err
}

func (s *Summary) count(e *quota.Entry) {
	switch kind := e.Kind; {
	case kind == quota.EntryCounter, kind == quota.EntryBucket, kind == quota.EntryWindow, kind.IsOpaque():
		s.Keys++
	case kind == quota.EntryHold:
		s.Holds++
	}
}

func utc(t command.Time) time.Time { return time.Unix(0, int64(t)).UTC() }

// Save has the replica at addr take a checkpoint, and stores it at path. It gives up on
// a replica that is frozen, cut off or stuck.
func Save(ctx context.Context, client status.Client, addr, path string, progress Progress) (Summary, error) {
	const tries = 3
	for try := 1; ; try++ {
		var w watch
		summary, err := w.save(ctx, client, addr, path, progress)
		if err == nil || !w.complete.Load() || !errors.Is(err, io.ErrUnexpectedEOF) {
			return summary, err
		}
		// Only the end is missing. If two checkpoints came close together, the peers may have skipped this one.
		if try == tries {
			return summary, fmt.Errorf("the other replicas did not vouch for its checkpoint, and its log says why: %w", err)
		}
	}
}

func (w *watch) save(ctx context.Context, client status.Client, addr, path string, progress Progress) (Summary, error) {
	watched, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go w.run(watched, cancel, func(ctx context.Context) (replica.Status, error) { return client.Replica(ctx, addr) })
	summary, err := fetch(watched, client, addr, path, w.counting(progress))
	if err != nil && watched.Err() != nil {
		err = context.Cause(watched)
	}
	return summary, err
}

func fetch(ctx context.Context, client status.Client, addr, path string, progress Progress) (Summary, error) {
	body, err := client.Do(ctx, http.MethodPost, addr, "/admin/backup")
	if err != nil {
		return Summary{}, err
	}
	defer body.Close()
	return store(body, path, progress)
}

// Salvage stores at path the newest state that a stopped replica's folder knows to be agreed. It
// is for a cluster that has lost its majority for good, and so can take no checkpoint. The log
// is replayed in a copy beside path. If that fails it says so, and makes do with the saved state.
func Salvage(dir, path string, progress Progress) (Summary, error) {
	if err := replica.Inspect(dir, func(*checkpoint.Store) error { return nil }); err != nil {
		return Summary{}, err
	}
	scratch, err := os.MkdirTemp(filepath.Dir(path), filepath.Base(path)+".partial-*")
	if err != nil {
		return Summary{}, err
	}
	defer os.RemoveAll(scratch)
	if err := replica.CopyWithLog(dir, scratch); err != nil {
		fmt.Fprintf(os.Stderr, "leaving out the newest commands, since the log cannot be replayed: %v\n", err)
		os.RemoveAll(scratch) // its room may be needed
		return salvageSaved(dir, path, progress)
	}
	return salvageSaved(scratch, path, progress)
}

func salvageSaved(dir, path string, progress Progress) (summary Summary, err error) {
	err = replica.Inspect(dir, func(saved *checkpoint.Store) error {
		v := saved.View()
		if v.Head.ID == 0 || v.Hollow {
			return errors.New("the folder holds no checkpoint")
		}
		r, w := io.Pipe()
		var writing sync.WaitGroup
		writing.Go(func() { w.CloseWithError(saved.Salvage(w)) })
		defer writing.Wait()
		defer r.Close()
		summary, err = store(r, path, progress)
		return err
	})
	return summary, err
}

// store replaces path only with a backup that is verified and durable.
func store(backup io.Reader, path string, progress Progress) (Summary, error) {
	partial, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-*")
	if err != nil {
		return Summary{}, err
	}
	defer os.Remove(partial.Name())
	defer partial.Close()
	file := &steadyFile{file: partial, sync: func() error { return writeOut(partial) }}
	summary, err := Verify(io.TeeReader(backup, file), progress)
	if err == nil {
		err = partial.Sync()
	}
	if err != nil {
		return Summary{}, err
	}
	return summary, publish(partial.Name(), path)
}

func publish(partial, path string) error {
	if err := os.Rename(partial, path); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}

// Package backup fetches, verifies and exports backups.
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
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/disk"
	"github.com/tallyhouse/tallyhouse/internal/quota"
	"github.com/tallyhouse/tallyhouse/internal/replica"
	"github.com/tallyhouse/tallyhouse/internal/status"
)

// Summary describes a backup that was read to its end and found whole.
type Summary struct {
	CheckpointID uint64 `json:"checkpoint_id"`
	// Digest is the one that replicas show for the same state.
	Digest string `json:"digest"`
	// Taken is the cluster's agreed clock at the barrier.
	Taken time.Time `json:"taken"`
	Keys  int64     `json:"keys"`
	Holds int64     `json:"holds"`
}

func (s Summary) String() string {
	return fmt.Sprintf("checkpoint %d of %s, digest %s: %s keys, %s open holds",
		s.CheckpointID, s.Taken.Format(time.RFC3339), s.Digest, status.Commas(s.Keys), status.Commas(s.Holds))
}

// Progress is told how many of a backup's chunks have been read.
type Progress func(done, total int)

// Verify reads a whole backup. The stream's checksums show that the bytes are
// those that were sent; the digests, computed afresh from the entries, show
// that they are the state that the replicas compared.
func Verify(r io.Reader, progress Progress) (Summary, error) {
	return read(r, progress, func(quota.Entry) error { return nil })
}

func read(r io.Reader, progress Progress, each func(quota.Entry) error) (s Summary, err error) {
	var digests []uint64
	onManifest := func(m checkpoint.Manifest) error {
		s.CheckpointID, digests = m.ID, m.Digests
		s.Digest = fmt.Sprintf("%016x", replica.StateDigest(m))
		return nil
	}
	onChunk := func(index int, chunk []byte) error {
		if digest, err := quota.ChunkDigest(chunk); err != nil || digest != digests[index] {
			return errors.Join(fmt.Errorf("chunk %d does not match its digest", index), err)
		}
		defer progress(index+1, len(digests))
		return quota.ReadChunk(chunk, func(e quota.Entry) error {
			s.count(e)
			return each(e)
		})
	}
	err = checkpoint.ReadStream(bufio.NewReaderSize(r, 1<<20), onManifest, onChunk)
	return s, err
}

func (s *Summary) count(e quota.Entry) {
	switch e.Kind {
	case quota.EntryCounter, quota.EntryBucket, quota.EntryWindow:
		s.Keys++
	case quota.EntryHold:
		s.Holds++
	case quota.EntryClock:
		s.Taken = utc(e.Time)
	}
}

func utc(t quota.Time) time.Time { return time.Unix(0, int64(t)).UTC() }

// Save has the replica at addr take a checkpoint, and stores it at path.
func Save(ctx context.Context, client status.Client, addr, path string, progress Progress) (Summary, error) {
	body, err := client.Do(ctx, http.MethodPost, addr, "/admin/backup")
	if err != nil {
		return Summary{}, err
	}
	defer body.Close()
	return store(body, path, progress)
}

// Salvage stores the newest checkpoint in a stopped replica's folder at path.
// It is for a cluster that has lost its majority for good, and so can take no
// new one. The history after the checkpoint is not in it.
func Salvage(dir, path string, progress Progress) (Summary, error) {
	if _, err := os.Stat(dir); err != nil { // opening would create it
		return Summary{}, err
	}
	folder, err := disk.OpenOS(dir)
	if err != nil {
		return Summary{}, err
	}
	defer folder.Close()
	snapshots, err := checkpoint.Open(folder)
	if err != nil {
		return Summary{}, err
	}
	defer snapshots.Close()
	newest := snapshots.Newest()
	if newest == nil {
		return Summary{}, fmt.Errorf("%s holds no checkpoint", dir)
	}

	r, w := io.Pipe()
	var writing sync.WaitGroup
	writing.Go(func() {
		_, err := newest.WriteTo(w)
		w.CloseWithError(err)
	})
	defer writing.Wait()
	defer r.Close()
	return store(r, path, progress)
}

// store replaces path only with a backup that is verified and durable.
func store(backup io.Reader, path string, progress Progress) (Summary, error) {
	partial, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-*")
	if err != nil {
		return Summary{}, err
	}
	defer os.Remove(partial.Name())
	defer partial.Close()
	summary, err := Verify(io.TeeReader(backup, partial), progress)
	if err != nil {
		return Summary{}, err
	}
	return summary, publish(partial, path)
}

func publish(file *os.File, path string) error {
	if err := file.Sync(); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}

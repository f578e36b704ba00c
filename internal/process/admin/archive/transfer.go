package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/tallyhouse/tallyhouse/internal/process/admin/backup"
)

// contents has the summary of each of a backup's files, by its name.
type contents map[string]backup.Summary

// A Source saves a backup at a path of this machine, as backup.SaveAll does.
type Source func(ctx context.Context, path string) ([]backup.Part, error)

// Save stores a new backup. That passes through a temporary file, because a
// replica does not wait for a slow reader, and so that only what is verified is stored.
func (a *Archive) Save(ctx context.Context, source Source) (Stored, []backup.Part, error) {
	at, err := a.nextTime(ctx)
	if err != nil {
		return Stored{}, nil, err
	}
	scratch, err := scratchFolder()
	if err != nil {
		return Stored{}, nil, err
	}
	defer os.RemoveAll(scratch)
	parts, err := source(ctx, filepath.Join(scratch, clusterFile))
	if err != nil {
		return Stored{}, nil, err
	}
	stored := Stored{Place: a.placeOf(at), Time: at}
	if stored.Bytes, err = a.upload(ctx, at, parts); err != nil {
		return Stored{}, nil, fmt.Errorf("cannot write %s: %w", stored.Place, err)
	}
	return stored, parts, nil
}

func scratchFolder() (string, error) {
	folder, err := os.MkdirTemp("", "tallyhouse-backup-*")
	if err != nil {
		return "", fmt.Errorf("the backup needs a temporary folder, which TMPDIR can name: %w", err)
	}
	return folder, nil
}

// nextTime sorts after all the others even if a clock is wrong, or Prune would take a new backup for the oldest.
func (a *Archive) nextTime(ctx context.Context) (time.Time, error) {
	if !a.named.IsZero() {
		return time.Time{}, fmt.Errorf("a new backup is named for its own time, so give just %s", a)
	}
	all, err := a.listAll(ctx)
	at := time.Now().UTC().Truncate(time.Second)
	if len(all) > 0 && !at.After(all[len(all)-1].Time) {
		at = all[len(all)-1].Time.Add(time.Second)
	}
	return at, err
}

func (a *Archive) upload(ctx context.Context, at time.Time, parts []backup.Part) (size int64, err error) {
	checked, inside := minio.PutObjectOptions{SendContentMd5: true}, contents{}
	for _, part := range parts {
		file := filepath.Base(part.Path)
		sent, err := a.client.FPutObject(ctx, a.bucket, a.keyOf(at, file), part.Path, checked)
		if err != nil {
			return 0, err
		}
		inside[file], size = part.Summary, size+sent.Size
	}
	text, err := json.MarshalIndent(inside, "", "  ")
	if err == nil {
		_, err = a.client.PutObject(ctx, a.bucket, a.keyOf(at, contentsFile), bytes.NewReader(text), int64(len(text)), checked)
	}
	return size, err
}

// Fetch downloads the backup that was named, or else the newest, and lends it to use as a file or a store's folder.
func (a *Archive) Fetch(ctx context.Context, use func(place, path string) error) error {
	s, err := a.choose(ctx)
	if err != nil {
		return err
	}
	scratch, err := scratchFolder()
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	inside, err := a.download(ctx, s.Time, scratch)
	if err != nil {
		return fmt.Errorf("cannot read %s: %w", s.Place, err)
	}
	if _, isCluster := inside[clusterFile]; isCluster {
		return use(s.Place, filepath.Join(scratch, clusterFile))
	}
	return use(s.Place, scratch)
}

func (a *Archive) choose(ctx context.Context) (Stored, error) {
	whole, err := a.List(ctx)
	for i, s := range whole {
		if s.Time.Equal(a.named) || a.named.IsZero() && i == len(whole)-1 {
			return s, err
		}
	}
	if err != nil {
		return Stored{}, err
	} else if a.named.IsZero() {
		return Stored{}, fmt.Errorf("%s holds no whole backup", a)
	}
	return Stored{}, fmt.Errorf("%s is missing or unfinished; see: tallyhouse backup %s --list", a.placeOf(a.named), a)
}

func (a *Archive) download(ctx context.Context, at time.Time, folder string) (inside contents, err error) {
	const maxContentsBytes = 16 << 20
	object, err := a.client.GetObject(ctx, a.bucket, a.keyOf(at, contentsFile), minio.GetObjectOptions{})
	if err != nil {
		return nil, err
	}
	defer object.Close()
	if err := json.NewDecoder(io.LimitReader(object, maxContentsBytes)).Decode(&inside); err != nil {
		return nil, fmt.Errorf("%s: %w", contentsFile, err)
	}
	for file := range inside {
		if !isBackupFile(file) {
			return nil, errors.New(contentsFile + " names a file that is no backup")
		}
		if err := a.client.FGetObject(ctx, a.bucket, a.keyOf(at, file), filepath.Join(folder, file), minio.GetObjectOptions{}); err != nil {
			return nil, fmt.Errorf("%s: %w", file, err)
		}
	}
	return inside, nil
}

package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/minio/minio-go/v7"

	"github.com/tallyhouse/tallyhouse/internal/process/admin/backup"
)

// checked has the storage refuse bytes that were changed on their way.
var checked = minio.PutObjectOptions{SendContentMd5: true}

// A Source saves a backup at a path of this machine, as backup.SaveAll does.
type Source func(ctx context.Context, path string) ([]backup.Part, error)

// Save stores a new backup. That passes through a temporary file, because a
// replica does not wait for a slow reader, and so that only what is verified is stored.
func (a *Archive) Save(ctx context.Context, source Source) (Stored, []backup.Part, error) {
	scratch, err := scratchFolder()
	if err != nil {
		return Stored{}, nil, err
	}
	defer os.RemoveAll(scratch)
	name, err := a.claimName(ctx)
	if err != nil {
		return Stored{}, nil, err
	}
	parts, err := source(ctx, filepath.Join(scratch, clusterFile))
	if err != nil {
		a.release(ctx, name)
		return Stored{}, nil, err
	}
	stored := Stored{Place: a.placeOf(name.at), Time: name.at}
	if err := a.upload(ctx, &stored, parts); err != nil { // the claim stays, since a write may still land
		return Stored{}, nil, fmt.Errorf("cannot write %s: %w", stored.Place, err)
	}
	a.release(ctx, name)
	return stored, parts, nil
}

func scratchFolder() (string, error) {
	folder, err := os.MkdirTemp("", "tallyhouse-backup-*")
	if err != nil {
		return "", fmt.Errorf("the backup needs a temporary folder, which TMPDIR can name: %w", err)
	}
	return folder, nil
}

func (a *Archive) upload(ctx context.Context, s *Stored, parts []backup.Part) error {
	inside := contents{}
	for _, part := range parts {
		file := filepath.Base(part.Path)
		sent, err := a.client.FPutObject(ctx, a.bucket, a.keyOf(s.Time, file), part.Path, checked)
		if err != nil {
			return err
		}
		inside[file], s.Bytes = part, s.Bytes+sent.Size
	}
	s.setContents(inside)
	text, err := json.MarshalIndent(inside, "", "  ")
	if err == nil {
		_, err = a.client.PutObject(ctx, a.bucket, a.keyOf(s.Time, contentsFile), bytes.NewReader(text), int64(len(text)), checked)
	}
	return err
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
	if err := a.download(ctx, s, scratch); err != nil {
		return fmt.Errorf("cannot read %s: %w", s.Place, err)
	}
	if _, isCluster := s.contents[clusterFile]; isCluster {
		return use(s.Place, filepath.Join(scratch, clusterFile))
	}
	return use(s.Place, scratch)
}

func (a *Archive) choose(ctx context.Context) (Stored, error) {
	whole, err := a.List(ctx)
	if err != nil {
		return Stored{}, err
	} else if a.named.IsZero() {
		return a.newestOf(whole)
	}
	for _, s := range whole {
		if s.Time.Equal(a.named) {
			return s, nil
		}
	}
	return Stored{}, fmt.Errorf("%s is missing or unfinished; see: tallyhouse backup %s --list", a.placeOf(a.named), a)
}

// newestOf never lets the backup of one group pass for the store's. A salvage counts by its state, and not by when it was stored.
func (a *Archive) newestOf(whole []Stored) (newest Stored, err error) {
	for _, s := range whole {
		switch {
		case s.Slots != "":
		case !s.Salvaged || !newest.isWhole:
			newest, err = s, nil
		case s.contents.isForeignTo(newest.contents):
			err = fmt.Errorf("%s is a salvage of another cluster than that of %s, as before or after a restore. Either may be the later, so name one", s.Place, newest.Place)
		case s.contents.goesBeyond(newest.contents):
			newest = s
		}
	}
	if newest.isWhole {
		return newest, err
	}
	if len(whole) > 0 {
		return Stored{}, fmt.Errorf("%s holds only backups of single groups, so name one; see: tallyhouse backup %[1]s --list", a)
	}
	return Stored{}, fmt.Errorf("%s holds no whole backup", a)
}

// download checks that each file is the one that was saved.
func (a *Archive) download(ctx context.Context, s Stored, folder string) error {
	for file, saved := range s.contents {
		path := filepath.Join(folder, file)
		if err := a.client.FGetObject(ctx, a.bucket, a.keyOf(s.Time, file), path, minio.GetObjectOptions{}); err != nil {
			return fmt.Errorf("%s: %w", file, err)
		}
		found, err := backup.VerifyFile(path)
		if err != nil {
			return fmt.Errorf("%s: %w", file, err)
		} else if found.CheckpointID != saved.CheckpointID || found.Digest != saved.Digest {
			return fmt.Errorf("%s has been replaced: it holds %v, and was saved with %v", file, found, saved.Summary)
		}
	}
	return s.flaw
}

package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"github.com/tallyhouse/tallyhouse/internal/process/admin/backup"
)

// contents has the summary of each of a backup's files, by its name.
type contents map[string]backup.Part

// goesBeyond reports that it ends after every file of another.
func (c contents) goesBeyond(other contents) bool {
	own := c[clusterFile]
	for _, part := range other {
		if cmp.Or(own.Taken.Compare(part.Taken), cmp.Compare(own.CheckpointID, part.CheckpointID)) <= 0 {
			return false
		}
	}
	return len(other) > 0
}

// isForeignTo reports that every file of another names a different cluster. A restore may have moved the time between them.
func (c contents) isForeignTo(other contents) bool {
	own := c[clusterFile].Cluster
	for _, part := range other {
		if part.Cluster == "" || part.Cluster == own {
			return false
		}
	}
	return own != "" && len(other) > 0
}

// clusters names the cluster of each file. A name is empty if an early release left it out.
func (c contents) clusters() (names []string) {
	for _, part := range c {
		names = append(names, part.Cluster)
	}
	slices.Sort(names)
	return names
}

func (c contents) keys() (count int64) {
	for _, part := range c {
		count += part.Keys
	}
	return count
}

func (c contents) customers() (count int64) {
	for _, part := range c {
		count += part.Customers
	}
	return count
}

// slots is empty for a whole cluster or store.
func (c contents) slots() string {
	if alone := c[clusterFile]; !alone.IsWholeStore() {
		return alone.Group.Slots
	}
	return ""
}

// check is given the files that the backup has.
func (c contents) check(files []string) error {
	if len(c) == 0 {
		return errors.New("it names no file")
	}
	for file := range c {
		if !isBackupFile(file) {
			return errors.New("it names a file that is no backup")
		} else if !slices.Contains(files, file) {
			return fmt.Errorf("it names %s, which is gone", file)
		}
	}
	return nil
}

// describe reads the contents of each backup that has any.
func (a *Archive) describe(ctx context.Context, all []Stored) error {
	const readsAtOnce = 16
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(readsAtOnce)
	for i := range all {
		if all[i].isWhole {
			reads.Go(func() error { return a.readContents(ctx, &all[i]) })
		}
	}
	return reads.Wait()
}

// readContents notes a failure as that backup's flaw, which must not keep others from being saved or read.
func (a *Archive) readContents(ctx context.Context, s *Stored) error {
	const maxContentsBytes = 16 << 20
	object, err := a.client.GetObject(ctx, a.bucket, a.keyOf(s.Time, contentsFile), minio.GetObjectOptions{})
	if err != nil {
		return err
	}
	defer object.Close()
	text, err := io.ReadAll(io.LimitReader(object, maxContentsBytes))
	switch {
	case minio.ToErrorResponse(err).Code == minio.NoSuchKey: // another process is removing it
		s.isWhole = false
	case err != nil: // it may be in cold storage, or under a key that has been retired
		s.flaw = fmt.Errorf("%s: %w", contentsFile, err)
	default:
		var inside contents
		inside, s.flaw = parseContents(text, s.files)
		s.setContents(inside)
	}
	return ctx.Err()
}

func (s *Stored) setContents(c contents) {
	s.contents, s.Clusters, s.Keys, s.Slots, s.Salvaged = c, c.clusters(), c.keys(), c.slots(), c[clusterFile].Salvaged
	s.Customers = c.customers()
}

func parseContents(text []byte, files []string) (c contents, err error) {
	err = json.Unmarshal(text, &c)
	if err == nil {
		err = c.check(files)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", contentsFile, err)
	}
	return c, nil
}

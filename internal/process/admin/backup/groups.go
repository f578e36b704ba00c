package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// The backup of a store with several groups is a folder, with the backup of each group in it.
const (
	groupSuffix = ".backup"
	// newSuffix marks a file that waits for the others, so that a failure leaves an earlier backup whole.
	newSuffix = ".new"
)

// Part is one file of a backup.
type Part struct {
	Path string
	Summary
}

// SaveAll is Save for a cluster. For a store it asks every group at once, and path is a folder.
// Unless one group is wanted alone, it fails rather than save a part of a store, as the addresses from before a split would.
func SaveAll(ctx context.Context, client status.Client, addrs []string, path string, alone bool) ([]Part, error) {
	view := look(ctx, client, addrs)
	if len(view.Groups) == 0 {
		summary, err := saveSeen(ctx, client, addrs, view, path, alone, Bar("saving"))
		return []Part{{path, summary}}, err
	}
	if view.Health == status.Unavailable {
		return nil, fmt.Errorf("a backup needs every group of the store: %s", view.Summary)
	}
	if IsStream(path) {
		return nil, errors.New("the backup of a store with several groups is a folder, so it cannot go to a pipe")
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, fmt.Errorf("the backup of a store with several groups is a folder: %w", err)
	}
	parts := make([]Part, len(view.Groups))
	saving, ctx := errgroup.WithContext(ctx)
	for i, g := range view.Groups {
		parts[i].Path = filepath.Join(path, fmt.Sprint("group-", i, groupSuffix))
		defer os.Remove(parts[i].Path + newSuffix)
		saving.Go(func() (err error) {
			parts[i].Summary, err = saveSeen(ctx, client, g.Addresses(), g.View, parts[i].Path+newSuffix, true, func(int, int) {})
			return err
		})
	}
	if err := saving.Wait(); err != nil {
		return nil, err
	}
	return parts, publish(path, parts)
}

func publish(folder string, parts []Part) error {
	var groups []*replica.Group
	for _, part := range parts {
		groups = append(groups, part.Group)
	}
	if err := requireWhole(saveAll, groups...); err != nil { // one may have been split meanwhile
		return err
	}
	for _, part := range parts {
		if err := os.Rename(part.Path+newSuffix, part.Path); err != nil {
			return err
		}
	}
	dir, err := os.Open(folder)
	if err != nil {
		return err
	}
	defer dir.Close()
	_, err = Files(folder) // it may hold those of an earlier store too
	return cmp.Or(dir.Sync(), err)
}

// Files returns the path itself unless it is a folder. Of that it returns the backups
// in the order of their slots, provided that they cover every slot of one store once.
func Files(path string) (paths []string, err error) {
	if info, err := os.Stat(path); path == standardStream || err != nil || !info.IsDir() {
		return []string{path}, nil
	}
	entries, err := os.ReadDir(path)
	if err != nil {
		return nil, err
	}
	var claims []slot.Claim
	for _, entry := range entries {
		if file := filepath.Join(path, entry.Name()); filepath.Ext(file) == groupSuffix {
			ownership, err := ownershipIn(file)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", file, err)
			}
			claims = append(claims, slot.Claim{Who: file, Heard: true, Ownership: ownership})
		}
	}
	m, err := slot.NewMap(claims)
	if m == nil {
		return nil, fmt.Errorf("%s is not the backup of one whole store: %w", path, cmp.Or(err, errors.New("it holds no *"+groupSuffix)))
	}
	for _, i := range m.Order() {
		paths = append(paths, claims[i].Who)
	}
	return paths, nil
}

var errEnough = errors.New("the rest is not needed")

// ownershipIn reads only the head of a backup.
func ownershipIn(path string) (ownership *slot.Ownership, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	b, err := open(file)
	if err != nil {
		return nil, err
	}
	_, err = checkpoint.ReadBackup(b.rest, func(cut checkpoint.Cut, _ int) (err error) {
		ownership, err = ownershipAt(cut)
		return cmp.Or(err, errEnough)
	}, nil)
	if err != errEnough {
		return nil, err
	}
	return ownership, nil
}

func ownershipAt(cut checkpoint.Cut) (*slot.Ownership, error) {
	cover, err := paxos.ParseCover(cut.Cover)
	if err != nil {
		return nil, err
	}
	return slot.ParseOwnership(cover.Identity.Ownership)
}

// VerifyAll is VerifyFile for each of Files.
func VerifyAll(path string) (parts []Part, err error) {
	paths, err := Files(path)
	for _, file := range paths {
		summary, err := VerifyFile(file)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", file, err)
		}
		parts = append(parts, Part{file, summary})
	}
	return parts, err
}

// fileOf returns the one of a backup's Files that a restore is for.
func (r Restore) fileOf(path string) (file string, inFolder bool, err error) {
	paths, err := Files(path)
	switch {
	case err != nil:
		return "", false, err
	case r.Group == nil && len(paths) == 1:
		return paths[0], paths[0] != path, nil
	case paths[0] == path:
		return "", false, fmt.Errorf("--group chooses from a folder, and %s is a file", path)
	case r.Group == nil || *r.Group < 0 || *r.Group >= len(paths):
		return "", false, fmt.Errorf("%s holds the groups from 0 to %d: say with --group which one this replica belongs to", path, len(paths)-1)
	}
	return paths[*r.Group], paths[0] != path, nil
}

// These are remedies for requireWhole.
const (
	restoreAll = "give the folder that has a backup of each group, and --group. To restore just this group, give --alone"
	saveAll    = "give --http the addresses of every group, with a slash between groups, and name a folder. To save just one group, give --alone"
)

// requireWhole refuses some groups of a store without the others. A cluster that is no group has nil, and is whole.
func requireWhole(remedy string, groups ...*replica.Group) error {
	var claims []slot.Claim
	for _, g := range groups {
		if g != nil {
			claims = append(claims, g.Claim("the backup of slots "+g.Slots))
		}
	}
	if _, err := slot.NewMap(claims); err != nil {
		return fmt.Errorf("%w; %s", err, remedy)
	}
	return nil
}

package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// Part is one file of a backup.
type Part struct {
	Path string `json:"-"`
	Summary
	// Salvaged means that it has a stopped replica's state, which may be of any age.
	Salvaged bool `json:"salvaged,omitempty"`
}

// SaveAll is Save for a cluster. For a store it asks every group at once, and path is a folder.
// Unless one group is wanted alone, it fails rather than save a part of a store, as the addresses from before a split would.
func SaveAll(ctx context.Context, client status.Client, addrs []string, path string, alone bool) ([]Part, error) {
	view := look(ctx, client, addrs)
	if len(view.Groups) == 0 {
		summary, err := saveSeen(ctx, client, addrs, view, path, alone, Bar("saving"))
		return []Part{{Path: path, Summary: summary}}, err
	}
	if view.Health == status.Unavailable && !view.AwaitsActivation() {
		return nil, fmt.Errorf("a backup needs every group of the store: %s", view.Summary)
	}
	if IsStream(path) {
		return nil, errors.New("the backup of a store with several groups is a folder, so it cannot go to a pipe")
	}
	to, err := openFolder(path)
	if err != nil {
		return nil, fmt.Errorf("the backup of a store with several groups is a folder: %w", err)
	}
	defer to.close()
	parts := make([]Part, len(view.Groups))
	saving, untilFailure := errgroup.WithContext(ctx)
	for i, g := range view.Groups {
		parts[i].Path = to.draftPath(i)
		saving.Go(func() (err error) {
			parts[i].Summary, err = saveSeen(untilFailure, client, g.Addresses(), g.View, parts[i].Path, true, func(int, int) {})
			return err
		})
	}
	if err := saving.Wait(); err != nil {
		return nil, err
	}
	if parts, err = numbered(parts); err != nil { // one may have been split meanwhile
		return nil, fmt.Errorf("%w; %s", err, saveAll)
	}
	return parts, to.publish(ctx, parts)
}

// numbered puts the parts in the order of their groups' numbers, provided that they cover every slot of one store once.
func numbered(parts []Part) (sorted []Part, err error) {
	var claims []slot.Claim
	for _, part := range parts {
		if part.Group == nil {
			return nil, errors.New("one of the clusters is no group of a store")
		}
		claim := claimOf(part.Group)
		// The number goes by the group's past, which only its cover tells.
		if claim.Ownership, err = ownershipIn(part.Path); err != nil {
			return nil, err
		}
		claims = append(claims, claim)
	}
	m, err := slot.NewMap(claims)
	if err != nil {
		return nil, err
	}
	for _, i := range m.Order() {
		sorted = append(sorted, parts[i])
	}
	return sorted, nil
}

func claimOf(g *replica.Group) slot.Claim { return g.Claim("the backup of slots " + g.Slots) }

// Files returns the path itself unless it is a folder. Of that it returns the backups
// in the order of their groups' numbers, provided that they cover every slot of one store once.
func Files(path string) (paths []string, err error) {
	if info, err := os.Stat(path); path == standardStream || err != nil || !info.IsDir() {
		return []string{path}, nil
	}
	files, err := filesInFolder(path)
	if err != nil {
		return nil, err
	}
	var claims []slot.Claim
	for _, file := range files {
		ownership, err := ownershipIn(file)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", file, err)
		}
		claims = append(claims, slot.Claim{Who: file, Heard: true, Ownership: ownership})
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

// coverIn reads only the head of a backup.
func coverIn(path string) (cover paxos.Cover, err error) {
	file, err := os.Open(path)
	if err != nil {
		return cover, err
	}
	defer file.Close()
	b, err := open(file)
	if err != nil {
		return cover, err
	}
	_, err = checkpoint.ReadBackup(b.rest, func(cut checkpoint.Cut, _ int) (err error) {
		cover, err = paxos.ParseCover(cut.Cover)
		return cmp.Or(err, errEnough)
	}, nil)
	if err != errEnough {
		return cover, err
	}
	return cover, nil
}

func ownershipIn(path string) (*slot.Ownership, error) {
	cover, err := coverIn(path)
	if err != nil {
		return nil, err
	}
	return slot.ParseOwnership(cover.Identity.Ownership)
}

func ownershipAt(cut checkpoint.Cut) (*slot.Ownership, error) {
	cover, err := paxos.ParseCover(cut.Cover)
	if err != nil {
		return nil, err
	}
	return slot.ParseOwnership(cover.Identity.Ownership)
}

// VerifyAll is Load for each of Files.
func VerifyAll(path string) (parts []Part, err error) {
	files, err := openFiles(path)
	defer files.close()
	for _, file := range files {
		summary, err := Load(file, Bar("verifying"))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", nameOf(file), err)
		}
		parts = append(parts, Part{Path: nameOf(file), Summary: summary})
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

// IsWholeStore reports that no other group's backup belongs with this one.
func (s Summary) IsWholeStore() bool { return requireWhole("", s.Group) == nil }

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
			claims = append(claims, claimOf(g))
		}
	}
	if _, err := slot.NewMap(claims); err != nil {
		return fmt.Errorf("%w; %s", err, remedy)
	}
	return nil
}

package backup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
)

// Loss says what a promoted cluster lacks of the one that it replaces, as far as one follower could tell.
type Loss struct {
	// Cluster is the one that is replaced, and Fenced are its replicas' addresses.
	Cluster string   `json:"cluster"`
	Fenced  []string `json:"fenced"`
	// Nothing is lost that one of its serving replicas had settled at CompleteAt. It still served at ServedAt, and perhaps later.
	CompleteAt time.Time `json:"complete_at"`
	ServedAt   time.Time `json:"served_at"`
	// Extensions counts the rounds of agreement that are known to be lost.
	Extensions uint64 `json:"extensions"`
	// Outdated means that the file ends well after ServedAt, so the follower that it came from knows more.
	Outdated bool `json:"outdated"`
}

func (l Loss) String() string {
	const layout = "2006-01-02T15:04:05.000Z07:00"
	seen := fmt.Sprintf("it was last seen to serve %v after that, and %d of its rounds of agreement are known to be missing",
		l.ServedAt.Sub(l.CompleteAt).Round(time.Millisecond), l.Extensions)
	if l.Outdated {
		seen = "this follower lost touch before the file ends, so go by what the file's own follower says"
	}
	return fmt.Sprintf("it has all that a serving replica of cluster %s had settled at %s\n"+
		"LOST: whatever that cluster answered later, or had answered and not yet settled, may be missing; %s\n"+
		"while this replica runs, it stops for good any replica of that cluster that it can reach at %s",
		l.Cluster, l.CompleteAt.Format(layout), seen, strings.Join(l.Fenced, ","))
}

// Promote is FromFile for a stopped follower's folder, whose copy it replaces.
func (r Restore) Promote(path string) (Summary, Loss, error) {
	old, err := replica.ReadStandby(r.Dir)
	if err != nil {
		return Summary{}, Loss{}, fmt.Errorf("%s: %w", r.Dir, err)
	}
	reached, err := baseIn(r.Dir, filepath.Dir(path))
	if err != nil {
		return Summary{}, Loss{}, fmt.Errorf("cannot tell how far this follower got, so nothing has been changed: %w", err)
	}
	old.Base = max(old.Base, reached)
	r.replaces, r.Alone = &old, true // each group of a store has followers of its own
	r.KeepFormat = true              // the others may not have been upgraded yet
	summary, err := r.FromFile(path)
	loss := Loss{
		Cluster: old.Name.String(), Fenced: old.Voters, Extensions: old.Furthest - min(old.Furthest, summary.CheckpointID),
		CompleteAt: time.Unix(0, int64(old.CurrentAt)).UTC(), ServedAt: time.Unix(0, int64(old.ServedAt)).UTC(),
	}
	loss.Outdated = summary.Taken.Sub(loss.ServedAt) > 2*timeouts.RecordStandbyEvery
	return summary, loss, err
}

// baseIn replays a copy of a follower's folder, whose own record may be far behind its log. The copy goes where a salvage has had room for it.
func baseIn(dir, beside string) (base uint64, err error) {
	scratch, err := os.MkdirTemp(beside, "tallyhouse-promote-*")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(scratch)
	if _, err := replica.CopyWithLog(dir, scratch); err != nil {
		return 0, err
	}
	err = replica.Inspect(scratch, func(saved *checkpoint.Store) error {
		if v := saved.View(); !v.Hollow {
			base = v.Head.ID
		}
		return nil
	})
	if errors.Is(err, disk.ErrDamaged) {
		return 0, nil // there is no copy to lose
	}
	return base, err
}

// checkReplacement keeps a follower's copy from being given up for one that is worth less.
func (r Restore) checkReplacement(cover paxos.Cover) error {
	switch old := r.replaces; {
	case old == nil:
	case cover.Identity.Cluster != old.Name.Cluster:
		return fmt.Errorf("it is of cluster %016x, and this follower's is %v; nothing has been changed", cover.Identity.Cluster, old.Name)
	case cover.Base < old.Base:
		return fmt.Errorf("it ends at base %d, and this follower has reached %d: salvage this one instead, or 'restore' the file to an empty folder; nothing has been changed", cover.Base, old.Base)
	}
	return nil
}

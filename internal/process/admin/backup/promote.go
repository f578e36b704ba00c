package backup

import (
	"fmt"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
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
}

func (l Loss) String() string {
	const layout = "2006-01-02T15:04:05.000Z07:00"
	return fmt.Sprintf("it has all that a serving replica of cluster %s had settled at %s\n"+
		"LOST: whatever that cluster answered later, or had answered and not yet settled, may be missing; it was last seen to serve %v after that, and %d of its rounds of agreement are known to be missing\n"+
		"while this replica runs, it stops for good any replica of that cluster that it can reach at %s",
		l.Cluster, l.CompleteAt.Format(layout), l.ServedAt.Sub(l.CompleteAt).Round(time.Millisecond), l.Extensions, strings.Join(l.Fenced, ","))
}

// Promote is FromFile for a stopped follower's folder, whose copy it replaces.
func (r Restore) Promote(path string) (Summary, Loss, error) {
	old, err := replica.ReadStandby(r.Dir)
	if err != nil {
		return Summary{}, Loss{}, fmt.Errorf("%s: %w", r.Dir, err)
	}
	r.replaces, r.amongAll = &old, true // each group of a store has followers of its own
	summary, err := r.FromFile(path)
	return summary, Loss{
		Cluster: old.Name.String(), Fenced: old.Voters, Extensions: old.Furthest - min(old.Furthest, summary.CheckpointID),
		CompleteAt: time.Unix(0, int64(old.CurrentAt)).UTC(), ServedAt: time.Unix(0, int64(old.ServedAt)).UTC(),
	}, err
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

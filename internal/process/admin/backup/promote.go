package backup

import (
	"fmt"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/offline"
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
		seen = "this follower lost touch before the file ends, or has lost its record, so go by what the file's own follower says"
	}
	return fmt.Sprintf("it has all that a serving replica of cluster %s had settled at %s\n"+
		"LOST: whatever that cluster answered later, or had answered and not yet settled, may be missing; %s\n"+
		"while this replica runs, it stops for good any replica of that cluster that it can reach at %s",
		l.Cluster, l.CompleteAt.Format(layout), seen, strings.Join(l.Fenced, ","))
}

// Promote is FromFile for a stopped follower's folder, whose copy it replaces. partial gives up what lies beyond any damage in that.
func (r Restore) Promote(path string, partial bool) (Summary, Loss, error) {
	old, err := offline.ReadPromotion(r.Dir)
	reached := old.Base
	switch {
	case err != nil:
		return Summary{}, Loss{}, fmt.Errorf("%s: %w", r.Dir, err)
	case old.Damage != nil && !partial:
		return Summary{}, Loss{}, fmt.Errorf("cannot tell how far this follower got, so nothing has been changed: %w. Give --partial to give up what lies beyond the damage", old.Damage)
	case old.Damage != nil:
		old.Base = old.Readable
	}
	r.replaces, r.Alone = &old, true // each group of a store has followers of its own
	// The other followers may not have been upgraded yet. But if a group that runs on has the newest format, all must have it.
	r.KeepFormat = len(r.Beside) == 0
	summary, err := r.FromFile(path)
	loss := Loss{
		Cluster: old.Name.String(), Fenced: old.Voters, Extensions: old.Furthest - min(old.Furthest, summary.CheckpointID),
		CompleteAt: time.Unix(0, int64(old.CurrentAt)).UTC(), ServedAt: time.Unix(0, int64(old.ServedAt)).UTC(),
	}
	loss.Outdated = summary.Taken.Sub(loss.ServedAt) > 2*timeouts.RecordStandbyEvery
	if summary.CheckpointID < reached && summary.Taken.Before(loss.CompleteAt) { // the record is of what lies beyond the damage
		loss.CompleteAt = summary.Taken.UTC()
	}
	if old.ServedAt == 0 { // its record is lost
		loss.CompleteAt, loss.ServedAt = summary.Taken.UTC(), summary.Taken.UTC()
	}
	return summary, loss, err
}

package replica

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/quorum"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
)

// backlogs are how long chosen commands wait to be applied, at the other voters. Each
// applies every command, so that is the cluster's queue, by which package admit sets the credit.
type backlogs [paxos.MaxReplicas]struct {
	frames.Backlog
	heardAt time.Duration
}

func (b *backlogs) hear(now time.Duration, from int, told frames.Backlog) {
	b[from].Backlog, b[from].heardAt = told, now
}

// ownHiccup is how much longer than the majority's a replica's own backlog may be, before it sends less.
const ownHiccup = 5 * time.Millisecond

// ofCluster is the longest in the quickest majority, so the others' hiccups slow nobody.
// But this replica's commands wait for its own, which alone has their reads in it. So that counts, beyond a hiccup.
func (b *backlogs) ofCluster(now, own time.Duration, voters int) time.Duration {
	waits := append(make([]time.Duration, 0, paxos.MaxReplicas+1), own)
	for id := range voters {
		if p := &b[id]; p.Counts && now-p.heardAt < timeouts.Paused {
			waits = append(waits, p.Wait)
		}
	}
	slices.Sort(waits)
	return max(own-ownHiccup, waits[min(len(waits), quorum.Majority(voters))-1])
}

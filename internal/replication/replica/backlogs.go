package replica

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/quorum"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
)

const (
	// ownHiccup is how much longer than the majority's a replica's own backlog may be, before it sends less.
	ownHiccup = 5 * time.Millisecond
	// majorityHiccup is how far the majority may be behind for a while, without slowing a replica that keeps up.
	majorityHiccup = 15 * time.Millisecond
	// That grace is used up by a graceShare'th of the time for which the majority is behind, and comes back as quickly.
	// So a lasting load goes at the majority's pace after a second.
	graceShare = 64
)

// backlogs are how long chosen commands wait to be applied, at the other voters. Each
// applies every command, so that is the cluster's queue, by which package admit sets the credit.
type backlogs struct {
	peers [paxos.MaxReplicas]struct {
		frames.Backlog
		heardAt time.Duration
	}
	// graceUsed is of majorityHiccup, as of askedAt.
	graceUsed, askedAt time.Duration
}

func (b *backlogs) hear(now time.Duration, from int, told frames.Backlog) {
	b.peers[from].Backlog, b.peers[from].heardAt = told, now
}

// ofCluster is the longest in the quickest majority, so the others' hiccups slow nobody. Nor do the majority's slow a replica
// that keeps up, to which the edges then turn. But this replica's commands wait for its own backlog,
// which alone has their reads in it. So that counts, beyond a hiccup.
func (b *backlogs) ofCluster(now, own time.Duration, voters int, overloaded bool) time.Duration {
	majority := b.ofMajority(now, own, voters)
	b.useGrace(now, majority, overloaded)
	return max(own-ownHiccup, min(own, majority), majority-(majorityHiccup-b.graceUsed))
}

func (b *backlogs) ofMajority(now, own time.Duration, voters int) time.Duration {
	waits := append(make([]time.Duration, 0, paxos.MaxReplicas+1), own)
	for id := range voters {
		if p := &b.peers[id]; p.Counts && now-p.heardAt < timeouts.Paused {
			waits = append(waits, p.Wait)
		}
	}
	slices.Sort(waits)
	return waits[min(len(waits), quorum.Majority(voters))-1]
}

func (b *backlogs) useGrace(now, majority time.Duration, overloaded bool) {
	step := (now - b.askedAt) / graceShare
	b.askedAt = now
	switch {
	case overloaded:
		b.graceUsed = majorityHiccup
	case majority > ownHiccup:
		b.graceUsed = min(b.graceUsed+step, majorityHiccup)
	default:
		b.graceUsed = max(b.graceUsed-step, 0)
	}
}

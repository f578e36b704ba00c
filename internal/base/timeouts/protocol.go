package timeouts

import (
	"cmp"
	"time"
)

// Protocol has the waits by which a replica judges itself and its peers. Most follow from the first two.
type Protocol struct {
	// Heartbeat is the time between status messages.
	Heartbeat time.Duration
	// Dead is the least silence after which a peer counts as dead.
	Dead time.Duration
	// CoordinatorSilent is the same for a coordinator that commands are waiting for.
	CoordinatorSilent time.Duration
}

// Defaults returns the waits of a real replica. electionTimeout is the operator's, or zero.
func Defaults(electionTimeout time.Duration) Protocol {
	return Protocol{
		// Half of the 20 ms in which a command should be answered. Most of the waits below follow from it.
		Heartbeat: 10 * time.Millisecond,
		// Ten heartbeats. When no command is waiting, there is nothing to gain by being quicker.
		Dead: cmp.Or(electionTimeout, 100*time.Millisecond),
		// Short enough that an election can still end within those 20 ms.
		CoordinatorSilent: cmp.Or(electionTimeout, 8*time.Millisecond),
	}
}

// Turn is the longest that a replica's loop sleeps. It is well below a heartbeat, so
// that none is late, and so that a much longer gap can be told to be a stall.
func (p Protocol) Turn() time.Duration { return p.Heartbeat / 4 }

// OwnStall is the longest gap between two turns that still counts as listening.
func (p Protocol) OwnStall() time.Duration { return p.Heartbeat / 3 }

// Missing is how long a message may be missing before it is asked for. Most are only late.
func (p Protocol) Missing() time.Duration { return p.Heartbeat / 2 }

// NoMajority is how long a replica goes on taking commands without a majority, so that one lost heartbeat refuses none.
func (p Protocol) NoMajority() time.Duration { return 2 * p.Heartbeat }

// Beacon is the time between comparisons of clocks, digests and offers, which change slowly.
func (p Protocol) Beacon() time.Duration { return 3 * p.Heartbeat }

// Handover is how far behind a follower may be, beyond its distance, if it is to be made a voter. Commands may wait so long for it.
func (p Protocol) Handover() time.Duration { return 3 * p.Heartbeat }

// LogPeerProgress is how often the peers' progress is logged. It is the most of it that a power cut forgets.
func (p Protocol) LogPeerProgress() time.Duration { return 10 * p.Heartbeat }

// Stagger is the longest head start of each replica with a lower id in an election, so that there is usually one candidate.
func (p Protocol) Stagger() time.Duration { return p.Dead / 2 }

// Behind is how long a replica may take to reach the base that its peers had, and still count as caught up.
func (p Protocol) Behind() time.Duration { return 2 * p.Dead }

// DeadWhenNoisy is the most silence that a noisy link excuses. More would delay every failover.
func (p Protocol) DeadWhenNoisy() time.Duration { return 3 * p.Dead }

// Outage is a silence so long that it says nothing about a link's ordinary noise.
func (p Protocol) Outage() time.Duration { return 5 * p.Dead }

// Unsettled is how long a batch may wait before its coordinator is given up, although that is heard.
// By default it leaves a command half of its deadline for the election and the rest of its way.
func (p Protocol) Unsettled() time.Duration { return 5 * p.Dead }

// Lagging is the most that noise excuses, of a wait for a coordinator by a batch that has its votes. By default it is 20 ms, all that a gateway has.
func (p Protocol) Lagging() time.Duration { return max(p.Dead/5, p.CoordinatorSilent) }

// MajorityAbsent is how long a starting replica waits for a majority of voters before it relies
// on its own disk. By then every live peer has been heard, however noisy its link.
func (p Protocol) MajorityAbsent() time.Duration { return p.DeadWhenNoisy() }

// MajorityLeaderless is the same when a majority votes but has no coordinator. It allows for several elections.
func (p Protocol) MajorityLeaderless() time.Duration { return 10 * p.MajorityAbsent() }

// Stuck is how long something that is merely slow never takes: a sync, the next
// barrier, or a beacon that waits behind bulk data on a thin link.
func (p Protocol) Stuck() time.Duration { return 20 * p.Dead }

// How old a time may be when its command takes effect. These say how early an end can come, so they are promises.
const (
	// LateStamp is for a batch's stamp, beyond the round trip between replicas. Clocks that agree differ by less.
	LateStamp = 30 * time.Millisecond
	// NearlyLate is how long before that its voters stop calling a batch clean. It is ample for a vote to reach the coordinator.
	NearlyLate = 10 * time.Millisecond
	// LateDraft is from the start of a script that uses the time until its commit is proposed. One that has been
	// held up for longer runs again.
	LateDraft = 100 * time.Millisecond
)

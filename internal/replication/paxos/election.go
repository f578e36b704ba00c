package paxos

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/liveness"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
)

// maxElectionDoublings bounds the wait after contested elections, at 32 times the first.
const maxElectionDoublings = 5

// electionTrips is the round trips in which a candidate wins, and is heard to have won.
const electionTrips = 2

// election knows who coordinates, and runs phase 1 of a ballot when nobody does.
type election struct {
	*shared
	acceptor    *acceptor
	learner     *learner
	coordinator *coordinator
	recorder    *recorder
	health      *health
	receiver    *receiver

	// following is the coordinator, who may be this replica, or nobody.
	following int
	resigned  bool
	// A majority has had no coordinator since leaderlessAt. Until notBefore, some candidate is
	// given time to finish.
	leaderlessAt, notBefore time.Duration
	// contests counts the ballots promised since there was last a coordinator.
	contests int
	// hadTurn are the rivals that have been given time since this replica last had its own turn.
	hadTurn rejoin.Set
	// patience is with a coordinator that is heard, but slow to settle anything.
	patience patience
	// campaign is nil unless this replica is a candidate.
	campaign *campaign
	won      uint64
}

type campaign struct {
	ballot   ballot
	promises [MaxReplicas]*promise
	// from holds who made each promise.
	from   [MaxReplicas]sender
	resend liveness.Backoff
}

// findCoordinator returns the peer that leads the highest ballot, not below the one promised, or nobody.
func (e *election) findCoordinator(promised ballot) int {
	best, highest := nobody, promised
	for id := range e.peers.list {
		if b := e.peers.list[id].status.leads.ballot; b.round > 0 && e.peers.connected(id) && !e.peers.Silent(id, e.timing.distance) && !b.less(highest) {
			best, highest = id, b
		}
	}
	return best
}

// watch reports whether it is time to campaign. needed says that this replica could
// coordinate, and that a majority has no coordinator, or none that is of use. That is a pre-vote: a replica
// that alone has lost the coordinator raises no ballot, and so disturbs nobody when it comes back.
func (e *election) watch(now time.Duration, needed bool) (due bool) {
	switch {
	case e.following != nobody && !e.patience.ended:
		// The wait that a contested election built up must not delay the next.
		e.leaderlessAt, e.contests, e.notBefore = now, 0, 0
		e.hadTurn = 0
	case !needed || e.following == e.cfg.ID:
		e.leaderlessAt = now
	default:
		return now >= e.notBefore && now >= e.leaderlessAt+e.stagger()
	}
	return false
}

// stagger lets replicas with lower ids go first, if they are about to campaign. One that fails to
// holds up every command, and a second candidate only costs a sync. So it gets less time than a coordinator does.
func (e *election) stagger() (wait time.Duration) {
	for id := range e.cfg.ID {
		if s := &e.peers.list[id].status; e.peers.connected(id) && s.eligible && wantsElection(s) && s.leads.ballot.round == 0 {
			wait += max(min(e.cfg.Timeouts.Stagger(), e.peers.Excused(0)/2), e.timing.distance)
		}
	}
	return wait
}

// begin returns phase 1a, in a round above the given one and all that peers have promised.
func (e *election) begin(round uint64, self LaneID) *prepare {
	for id := range e.peers.list {
		round = max(round, e.peers.list[id].status.promised.round)
	}
	e.campaign = &campaign{ballot: ballot{round + 1, self}}
	return &prepare{e.campaign.ballot}
}

// giveTime lets a candidate finish. Each attempt gets longer than the last, so that
// one does however slow the network or the disks are.
//
// A rival gets time only once before this replica's own turn. Otherwise one that cannot
// win, and has the shorter timeout, would keep all the others waiting for ever.
func (e *election) giveTime(now time.Duration, candidate int) {
	switch {
	case candidate == e.cfg.ID:
		e.hadTurn = 0
	case e.hadTurn.Has(candidate):
		return
	default:
		e.hadTurn.Put(candidate, true)
	}
	wait := max(e.cfg.Timeouts.Dead<<min(e.contests, maxElectionDoublings), electionTrips*e.timing.distance)
	e.notBefore = now + wait + time.Duration(e.cfg.Rand.Int64N(int64(wait)))
	e.contests++
}

func (e *election) hearPromise(by sender, m *promise) {
	if c := e.campaign; c != nil && c.ballot == m.ballot && by.incarnation >= c.from[by.id].incarnation {
		c.promises[by.id], c.from[by.id] = m, by
	}
}

// count ends phase 1 once a majority's promises can be used, and returns the history to
// adopt: the longest of the highest ballot among their tails. gather must report whether
// the batches of a tail are here, and otherwise have them fetched from that replica.
func (e *election) count(base *base, gather func(tail []*extension, from int) bool) (adopted []*extension, won bool) {
	c, joined := e.campaign, base.joined
	for _, p := range c.promises {
		if p != nil {
			joined.Merge(p.joined)
		}
	}
	var best acceptance
	var counted rejoin.Headcount
	for id, p := range c.promises {
		if p == nil {
			continue
		}
		if c.from[id].incarnation < joined[id] {
			// That replica has joined again since. Its new incarnation may not know of the promise.
			e.cfg.Trace.Print("discarded a superseded promise")
			continue
		}
		// A promise lists only the extensions beyond its sender's base. If that base is ahead of
		// ours, the list leaves out chosen extensions that we lack. So it counts only once we have
		// caught up.
		if p.base > base.length {
			continue
		}
		tail := base.beyond(p.tail)
		if !gather(tail, id) {
			continue
		}
		counted.Add(id, c.from[id].needs)
		if a := (acceptance{p.accepted, base.length + uint64(len(tail))}); len(tail) > 0 && best.less(a) {
			best, adopted = a, tail
		}
	}
	return adopted, counted.Reaches(e.cfg.quorum().majority)
}

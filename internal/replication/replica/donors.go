package replica

import (
	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
)

// donors is what a fetcher knows of the replicas from which it can fetch.
type donors interface {
	// situation leaves Base and Busy to the fetcher.
	situation(donor int) catchup.Situation
	// isAhead reports whether a peer's log is worth reading.
	isAhead(peer int) bool
	offer(peer int) catchup.Offer
	// lacksChosen reports proof that this Node's state is not the newest, without which it may not be replaced.
	lacksChosen() bool
}

// fellowVoters are the donors of a voter.
type fellowVoters struct {
	*life
	paxos   *paxos.Node
	beacons *beacon.Exchange
}

func (v fellowVoters) situation(donor int) catchup.Situation {
	return catchup.Situation{
		Furthest: v.paxos.FurthestBase(), CaughtUp: v.paxos.State().CaughtUp, Dropping: v.paxos.Dropping(),
		DonorBase: v.paxos.Peer(donor).Base, DonorLogEnd: v.beacons.News(donor).Offer.LogEnd,
	}
}

func (v fellowVoters) isAhead(peer int) bool {
	p := v.paxos.Peer(peer)
	return p.Connected && p.Base > v.paxos.Base()
}

// offer gives a silent peer long, since on a thin link its beacons wait behind its pieces.
func (v fellowVoters) offer(peer int) catchup.Offer {
	if v.beacons.Silence(v.now, peer) > v.Protocol.Timeouts.Stuck() {
		return catchup.Offer{}
	}
	return v.beacons.News(peer).Offer
}

func (v fellowVoters) lacksChosen() bool { return v.paxos.LacksChosen() }

// followedVoters are the donors of a follower.
type followedVoters struct {
	*life
	paxos *paxos.Node
	watch *follow.Watch
}

func (v followedVoters) situation(donor int) catchup.Situation {
	return catchup.Situation{Furthest: v.watch.Furthest(v.now), Endless: true, DonorUnfit: v.fitness(donor) < fit && v.bestAhead() >= fit}
}

func (v followedVoters) isAhead(peer int) bool {
	return v.watch.Voter(v.now, peer).Base > v.paxos.Base() && v.fitness(peer) == v.bestAhead()
}

// How fit a voter is to be read from. One that does not serve may be cut off, or slow,
// but is still better than none. The coordinator is spared, since commands wait for it.
const (
	lastResort = iota
	fit
	fitAndIdle
)

func (v followedVoters) fitness(peer int) int {
	switch b := v.watch.Voter(v.now, peer); {
	case !b.Serving || !v.watch.Prompt(v.now, peer):
		return lastResort
	case b.Coordinator:
		return fit
	}
	return fitAndIdle
}

// bestAhead is the highest fitness among the voters that have more history.
func (v followedVoters) bestAhead() (best int) {
	for peer := range v.Protocol.Replicas {
		if v.watch.Voter(v.now, peer).Base > v.paxos.Base() {
			best = max(best, v.fitness(peer))
		}
	}
	return best
}

func (v followedVoters) offer(peer int) catchup.Offer { return v.watch.Voter(v.now, peer).Offer }

func (v followedVoters) lacksChosen() bool { return v.watch.Furthest(v.now) > v.paxos.Base() }

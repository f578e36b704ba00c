package localcopy

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/discovery"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
)

// donors is what a fetcher knows of those from whom it can fetch, by their links: a voter's fellows, and its Sources.
type donors struct {
	shared  *shared.State
	paxos   *paxos.Node
	beacons *beacon.Exchange
	sources *discovery.Sources
	sender  *frames.Sender
}

func (d donors) isFellow(link int) bool {
	return d.shared.Membership.Votes() && link < d.shared.Protocol.Replicas
}

func (d donors) lacksLinkTo(fellow int) bool {
	return d.sender.IsRelayed(fellow) && !d.shared.Env.Linked(fellow)
}

// situation leaves Base and Busy to the fetcher.
func (d donors) situation(donor int) catchup.Situation {
	if !d.shared.Membership.Votes() || d.sourceIsAhead() {
		return catchup.Situation{Furthest: d.sources.Watch.Furthest(d.shared.Now), Endless: true, DonorUnfit: d.fitness(donor) < fit && d.bestAhead() >= fit}
	}
	s := catchup.Situation{Furthest: d.paxos.FurthestBase(), CaughtUp: d.paxos.State().CaughtUp, Dropping: d.paxos.Dropping()}
	if d.isFellow(donor) {
		s.DonorBase, s.DonorLogEnd = d.paxos.Peer(donor).Base, d.beacons.News(donor).Offer.LogEnd
	}
	return s
}

// isAhead reports whether a peer's log is worth reading.
func (d donors) isAhead(peer int) bool {
	if d.isFellow(peer) {
		p := d.paxos.Peer(peer)
		return p.Connected && p.Base > d.paxos.Base() && !d.lacksLinkTo(peer)
	}
	return d.sources.Watch.Voter(d.shared.Now, peer).Base > d.paxos.Base() && d.fitness(peer) == d.bestAhead()
}

// offer gives a silent peer long, since on a thin link its beacons wait behind its pieces.
func (d donors) offer(peer int) catchup.Offer {
	switch {
	case !d.isFellow(peer):
		return d.sources.Watch.Voter(d.shared.Now, peer).Offer
	case d.beacons.Silence(d.shared.Now, peer) > d.shared.Protocol.Timeouts.Stuck(), d.lacksLinkTo(peer):
		return catchup.Offer{}
	}
	return d.beacons.News(peer).Offer
}

// differ reports that two peers have merged one checkpoint to different digests.
func (d donors) differ(a, b int) bool {
	theirs := d.checkpoints(b)
	return slices.ContainsFunc(d.checkpoints(a), func(ours checkpoint.Name) bool {
		return slices.ContainsFunc(theirs, func(other checkpoint.Name) bool { return other.ID == ours.ID && other != ours })
	})
}

func (d donors) checkpoints(peer int) []checkpoint.Name {
	if d.isFellow(peer) {
		return d.beacons.News(peer).Checkpoints
	}
	return d.sources.Watch.Voter(d.shared.Now, peer).Checkpoints
}

// lacksChosen reports proof that this Node's state is not the newest, without which it may not be replaced.
func (d donors) lacksChosen() bool {
	for peer := roster.FirstSource; peer < roster.FirstSeat; peer++ {
		if d.paxos.Lacks(d.sources.Watch.Voter(d.shared.Now, peer).Tip) {
			return true
		}
	}
	return d.paxos.LacksChosen()
}

func (d donors) sourceIsAhead() bool {
	return d.sources.IsNeeded() && d.sources.Watch.Furthest(d.shared.Now) > d.paxos.Base()
}

// How fit a source is to be read from. One that does not serve may be cut off, or slow, but is still better
// than none. It is as good if it has the next Stop. The coordinator is spared, since commands wait for it.
const (
	lastResort = iota
	fit
	fitAndIdle
)

func (d donors) fitness(peer int) int {
	switch b := d.sources.Watch.Voter(d.shared.Now, peer); {
	case !b.Serving && b.Epoch <= d.shared.Membership.Voters.Epoch || !d.sources.Watch.Prompt(d.shared.Now, peer):
		return lastResort
	case b.Coordinator || !b.Serving:
		return fit
	}
	return fitAndIdle
}

// bestAhead is the highest fitness among the sources that have more history.
func (d donors) bestAhead() (best int) {
	for peer := roster.FirstSource; peer < roster.FirstSeat; peer++ {
		if d.sources.Watch.Voter(d.shared.Now, peer).Base > d.paxos.Base() {
			best = max(best, d.fitness(peer))
		}
	}
	return best
}

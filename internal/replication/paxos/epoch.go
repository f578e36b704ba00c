package paxos

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// The voters never change under a ballot. A barrier that names other voters is a Stop: the base and the log
// go on from it, and all the roles begin again, with no promise, vote or tail. So whatever else the old voters
// accept is never applied. Nor is anything chosen fast beyond it, since a voter calls nothing clean from when
// it votes on a barrier until it has passed it.
//
// The owner passes a Stop in these steps, before it learns or seals anything more:
//
//	left := node.Unsettled()
//	node.Succeed(now, config, node.Cover().Under(next))
//	node.Trust()  // if the Stop names its disk
//	node.Seed()   // and its process
//	node.Restate()
//	node.ProposeAgain(left)
//
// spec/epochs.pml is the model.

// countsPerEpoch sets an epoch's incarnations above all earlier ones. So its lanes and ballots have names of their own.
const countsPerEpoch = 1 << 16

// ProposeStop is ProposeBarrier for a routine barrier that hands the cluster to other voters, unless it turns out void.
func (p *proposer) ProposeStop(next roster.Roster, stamp int64) (position uint64) {
	return p.proposeBarrier(Batch{Kind: Routine, Stamp: stamp, stop: &next, era: p.base.eraStart, inEra: true})
}

// stopAmong returns the roster that an extension's barriers put in force, or nil.
//
// Its voters were ready when it was proposed, and a Stop cannot be undone. So it is void if another barrier or much time
// has passed since, or if a Join beside it shows that some replica has restarted. Two of them void each other.
func (b *base) stopAmong(barriers []*Batch, at moment) (next *roster.Roster) {
	for _, barrier := range barriers {
		switch counts := barrier.stop != nil && b.isOnTime(barrier, at) && barrier.stop.Epoch == b.roster.Epoch+1; {
		case barrier.Kind == Join, counts && next != nil:
			return nil
		case counts:
			next = barrier.stop
		}
	}
	return next
}

func (b *base) isOnTime(barrier *Batch, at moment) bool {
	return barrier.era == b.eraStart && at.time != 0 && at.time-barrier.Stamp < int64(timeouts.LateStop)
}

// Successor returns the roster of the Stop that has just been learned.
func (n *Node) Successor() roster.Roster { return *n.base.successor }

// JoinedOn returns as much as the history knows of the disk with which a voter last joined.
func (n *Node) JoinedOn(id int) (disk uint64) { return n.base.joined[id].Disk() }

// Under returns the cover from which other voters go on. All have joined in it, and one that stays keeps its lane under a new name.
func (c Cover) Under(next roster.Roster) Cover {
	next.Since = c.Base
	before := c
	c.Roster, c.parts, c.terms = next, nil, c.terms.withoutHolders()
	count := (slices.Max(before.joined[:]).Count()/countsPerEpoch+1)*countsPerEpoch + 1
	for id := range c.joined {
		c.joined[id], c.joinedAt[id] = rejoin.Named(count, 0), c.Base
	}
	for id, m := range next.Members {
		c.joined[id] = rejoin.Named(count, m.Disk)
		kept := part{through: 1}
		for _, p := range before.parts {
			if p.lane.Replica == m.Was && p.lane.Incarnation == before.joined[m.Was] {
				kept = p
			}
		}
		kept.lane = LaneID{id, c.joined[id]}
		c.parts = append(c.parts, kept)
	}
	return c
}

// firstBallot needs no phase 1, since every acceptor of the epoch begins by promising it. The first epoch has none.
func (b *base) firstBallot() ballot {
	if b.roster.Epoch == 0 {
		return ballot{}
	}
	// No Join changes its name, and no other epoch has it.
	return ballot{1, LaneID{b.roster.Leader, rejoin.Incarnation(b.roster.Epoch)}}
}

// Unsettled returns this replica's own batches that are not in the base, each with those of its commands that are not.
func (n *Node) Unsettled() (left []Chosen) {
	for s := range n.lanes.slots {
		if s.own {
			left = append(left, Chosen{Batch: s.batch, Commands: firstBits(s.batch.Len()).without(s.settled)})
		}
	}
	return left
}

// Succeed makes this the Node of the next epoch, as if on an empty disk. The records that are gathered stay in their group.
func (n *Node) Succeed(now time.Duration, config Config, cover Cover) {
	log, capacity, won := n.log, n.capacity, n.won
	// A sync that is under way must not make the old epoch's votes and standing count in this one.
	log.sealed, log.durable, log.progress = durability{base: log.sealed.base}, durability{base: log.durable.base}, rejoin.Progress{}
	n.begin(config, cover, log, n.timing)
	n.capacity, n.won, log.acted = capacity, won, true
	n.startRoles(now)
}

// HearOfEnd says that this epoch had ended by some length. A lone voter must have accepted as much. If it has not, its disk
// is an old copy, so it may not vote. If it has done so already, it has begun another history.
func (n *Node) HearOfEnd(length uint64) {
	switch {
	case n.cfg.Replicas > 1 || n.base.successor != nil || n.base.length < length && length <= n.base.length+uint64(len(n.acceptor.tail)):
	case n.self.Member() || n.base.length >= length:
		n.StopAsForked("voter")
	default:
		n.self.Outlived()
	}
}

// Trust is for a disk that the base's Stop names. It has promised nothing in this epoch, unless its log goes on to say so.
// Like any other, it may be an old copy.
func (m *membership) Trust() { m.self.Restore(rejoin.Record{Trusted: true}) }

// Seed makes a member at once of the process that the Stop names. That passes it only once, and so has forgotten nothing.
// It takes the other such processes for members too, until their silence shows otherwise.
func (n *Node) Seed() {
	next := n.base.roster
	n.self.Seed(n.base.joined[n.cfg.ID])
	n.sentry.joinedAt, n.health.caughtUp, n.election.following = n.base.length, true, next.Leader
	for id, m := range next.Members {
		if id == n.cfg.ID || m.Process == 0 {
			continue
		}
		s := status{voting: true, eligible: true, room: true, follows: true, hears: byte(rejoin.Everybody(n.cfg.Replicas)), base: n.base.length, baseOrigin: n.base.origin}
		if id == next.Leader {
			s.leads = acceptance{n.base.firstBallot(), n.base.length}
		}
		n.peers.list[id].status = s
		n.peers.Heard(n.timing.now, id, false)
	}
	n.peers.ExpectSilence(n.cfg.Timeouts.Handover())
	if next.Leader == n.cfg.ID {
		n.publish(n.coordinator.begin(n.base.firstBallot(), nil))
	}
}

// ProposeAgain puts the batches that a Stop has left out in this member's new lane, which it returns. They keep their
// positions and their stamps, so to the owner they have only been slow.
func (p *proposer) ProposeAgain(left []Chosen) LaneID {
	for _, c := range left {
		old, d := c.Batch, BatchBuilder{Perishable: c.Batch.Perishable}
		for i := range old.Len() {
			d.Add(old.Command(i))
		}
		assert(old.Position == p.lanes.taken(p.ownLane())+1, "batch %v does not follow in lane %v", old, p.ownLane())
		if p.cfg.Trace.Print("proposed a batch again after a Stop"); old.barrier() {
			p.propose(&d, Batch{Kind: old.Kind, Stamp: old.Stamp, era: old.era, inEra: true})
		} else {
			p.Propose(&d, old.Stamp)
		}
	}
	return p.ownLane()
}

// stopMark precedes the roster at the end of a Stop.
const stopMark = 0

func (b *Batch) writeStop(w *wire.Writer) {
	if b.stop != nil {
		w.Byte(stopMark)
		b.stop.Write(w)
	}
}

func (b *Batch) readStop(r *wire.Reader) {
	if rest := r.Rest(); len(rest) > 0 && rest[0] == stopMark {
		r.Byte()
		next := roster.Read(r)
		b.stop = &next
	}
}

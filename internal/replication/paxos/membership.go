package paxos

import (
	"errors"
	"slices"
	"strconv"

	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
)

// This file connects package rejoin, which decides when a replica may vote, to the roles.

// ErrSuperseded ends a replica whose id another process has taken over.
var ErrSuperseded = errors.New("another process has joined the cluster with this replica's id")

// join moves a starting replica along, and proposes its Join once that could be chosen.
func (n *Node) join() {
	if n.self.Member() {
		return
	}
	wasVoting := n.self.Voting()
	request := n.self.Tick(n.now, rejoin.Cluster{
		Joined: n.base.joined, Voters: n.peers.voters(anyStatus), Led: n.peers.voters(isLed), Room: n.room(),
	})
	if request != nil {
		n.peers.broadcast((*reserve)(request))
		n.detours.request = (*reserve)(request)
	}
	if n.self.Voting() && !wasVoting {
		n.beginVoting()
	}
	named := n.self.Incarnation() != 0
	held := n.joinHeld && n.self.Standing() == rejoin.Untrusted
	if named && !held && n.health.caughtUp && n.anyoneVotes() && n.lanes.taken(n.ownLane()) == 0 && n.room() && !n.earlierJoinWaits() {
		secret := n.cfg.Secret.Derive(strconv.FormatUint(n.cfg.Rand.Uint64(), 16))
		n.propose(&BatchBuilder{}, Batch{Kind: Join, secret: secret, format: n.cfg.FoundingFormat})
	}
}

// HoldJoin keeps a replica that has no disk to vote from out of the cluster, for as long as its owner
// says so. The others lose no majority by that, since they would have to choose its Join without it.
func (n *Node) HoldJoin(held bool) { n.joinHeld = held }

// earlierJoinWaits reports that a start which failed has left its Join unsettled, here or at a
// peer that votes. Only settling a Join frees its room, so a replica that added one with
// each start could fill every log, and then nothing could be settled any more.
func (n *Node) earlierJoinWaits() bool {
	own := n.ownLane()
	isEarlier := func(t lanePosition) bool { return t.position > 0 && n.lanes.opensBefore(t.lane, own) }
	holdsEarlier := func(s *status) bool { return slices.ContainsFunc(s.taken, isEarlier) }
	return n.lanes.holdsJoinBefore(own) || n.peers.voters(holdsEarlier).Heads() > 0
}

// anyoneVotes holds back a Join that nobody could choose yet. If this start
// failed too, the next would have to wait for that Join before its own.
func (n *Node) anyoneVotes() bool {
	return n.self.Voting() || slices.ContainsFunc(n.peers.list, func(p peer) bool { return p.status.voting })
}

// beginVoting votes on whatever was taken while this replica could not.
func (n *Node) beginVoting() {
	for s := range n.lanes.slots {
		if !s.isPending {
			n.acceptor.vote(s, n.self.Member())
		}
	}
	n.announce()
}

func (n *Node) stepDownUnlessVoting() {
	if !n.self.Voting() {
		n.stepDown()
	}
}

func (n *Node) sendReservations() {
	for id := range n.cfg.Replicas {
		if answer := n.self.TakeAnswer(id); answer != nil {
			n.peers.send(id, (*reservations)(answer))
			if d := &n.detours; d.asked.Has(id) {
				d.asked.Put(id, false)
				d.answers[id] = (*reservations)(answer)
			}
		}
	}
}

// noteJoins acts on the Joins that have just been applied.
func (n *Node) noteJoins(joins []LaneID) {
	for _, id := range joins {
		n.self.NoteJoin(id.Replica, id.Incarnation)
	}
	if own := n.self.Incarnation(); !n.self.Member() && own != 0 && n.base.joined[n.cfg.ID] == own {
		n.becomeMember()
	}
}

// becomeMember starts full service. Whatever an earlier vote of this replica helped to choose
// lies before the Join, so it can forget those votes, and begin again with an empty pending set.
func (n *Node) becomeMember() {
	n.self.BecomeMember()
	n.joinedAt = n.base.length
	n.acceptor.discardVotes()
	n.log.recordAct(&votesDiscarded{})
	n.beginVoting()
}

// stopIfSuperseded stops this replica if the extension holds its successor's Join, and reports
// whether it has stopped. It must neither accept nor apply that: the successor would not know
// what it had gone on to do.
func (n *Node) stopIfSuperseded(e *extension) (stopped bool) {
	var joined rejoin.Incarnations
	e.noteJoins(&joined)
	if own := n.self.Incarnation(); n.err == nil && own != 0 && joined[n.cfg.ID] > own {
		n.cfg.Trace.Print("saw itself superseded")
		n.err = ErrSuperseded
	}
	return n.err != nil
}

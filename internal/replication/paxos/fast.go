package paxos

// This file is the fast ballot: a batch arrives, is logged and voted on, and the votes go to all.

// A replica that still has chosen extensions to apply fills only 1/backlogShare of each lane's
// cap. By default that is over 10,000 commands.
const backlogShare = 16

// receive handles a batch from any source. soon says that it is about to be settled.
func (n *Node) receive(from int, b *Batch, soon bool) {
	l := n.lanes.open(b.Lane)
	if l == nil || b.Position <= l.taken() {
		return
	}
	l.hear(b.Position, from)
	if b.Position == l.taken()+1 && n.mayTake(l, soon) {
		n.take(l, b)
		n.takeEarly(l)
	} else if kept := n.lanes.keepEarly(l, b); !kept {
		n.health.droppedAt = n.now
	}
}

// mayTake reports whether there is room for a lane's next batch. It allows twice the proposer's
// own cap, because the proposer's base may be ahead of this replica's.
//
// A replica with a backlog takes little beyond what it is about to settle. Its
// votes would come too late, and with a second of traffic in its pending set and its
// tallies it would be slower than its peers, just when it has to be faster.
//
// A Join waits for its replica's earlier one, which its proposer may not know of (earlierJoinWaits).
// Every acceptor takes the earliest, so that one gets the votes to be placed.
func (n *Node) mayTake(l *lane, soon bool) bool {
	underCap := l.slotBytes < 2*n.cfg.LaneBytes && len(l.slots) < 2*maxLaneBatches
	tooFarAhead := !soon && l.slotBytes >= n.cfg.LaneBytes/backlogShare && n.learner.chosenThrough() > n.base.length
	outOfTurn := !soon && l.taken() == 0 && n.lanes.holdsJoinBefore(l.id)
	return (underCap && !tooFarAhead && !outOfTurn || l.taken() < l.needed) && n.room()
}

func (n *Node) takeEarly(l *lane) {
	for len(l.early) > 0 {
		b := l.early[l.taken()+1]
		if b == nil || !n.mayTake(l, false) {
			return
		}
		n.take(l, b)
	}
}

// take logs the lane's next batch, and votes on it.
func (n *Node) take(l *lane, b *Batch) {
	s := l.append(b, n.log.at)
	s.takenAt = n.Listened()
	n.timing.seeBatch(b)
	n.election.patience.probe.consider(s)
	n.log.record(b)
	if n.self.Voting() {
		n.acceptor.vote(s, n.self.Member())
	}
}

// gather takes the batches that an extension names, as far as it can, and has the others
// fetched. The witness is a replica that should have them. It reports whether all are now in
// the log.
func (n *Node) gather(e *extension, witness int) (all bool) {
	all = true
	for i := range e.parts {
		p := &e.parts[i]
		l := n.lanes.open(p.lane)
		if l == nil {
			return false // from a history that lost
		}
		if p.last() > l.taken() {
			// The batches of an extension may exceed the lane's caps, or it could never be accepted.
			// That is bounded, since proposers have caps too. But a replica that is behind could be
			// named any number of batches, so it makes the exception only for the next extension that it
			// must apply.
			if e.index == n.base.length+1 || !n.behind() {
				l.needed = max(l.needed, p.last())
			}
			l.hear(p.last(), witness)
			n.takeEarly(l)
			all = all && p.last() <= l.taken()
		}
		all = all && l.admits(p.picks) // or else it is of another history
	}
	return all
}

// gatherTail is gather for the tail in a promise. A candidate needs all of it even if it is
// behind, since only a new ballot may be able to tell what is chosen. That is no more than
// the witness holds.
func (n *Node) gatherTail(tail []*extension, witness int) (all bool) {
	all = true
	for _, e := range tail {
		n.lanes.need(e)
		all = n.gather(e, witness) && all
	}
	return all
}

// sendVotes sends each replica, this one included, the votes that are new to it.
func (n *Node) sendVotes(again bool) {
	m := &n.peers.scratchVotes
	m.member = n.self.Member()
	if n.base.judgesStamps() {
		m.time = n.timing.ofVoter()
	}
	for id := range n.cfg.Replicas {
		if n.acceptor.takeVotes(m, id, id == n.election.following, again) {
			n.tell(id, m)
		}
	}
}

func (n *Node) hearVotes(by sender, m *votes) {
	if !n.self.Voting() {
		return
	}
	if request := n.fastLearner.hearVotes(n.now, by, m); request != nil {
		n.peers.send(by.id, request)
	}
}

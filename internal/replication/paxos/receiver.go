package paxos

// receiver takes each lane's batches in order, as far as there is room, and has them logged and voted on.
type receiver struct {
	*shared
	acceptor *acceptor
	learner  *learner
	recorder *recorder
	health   *health
	probe    *probe
}

// A replica that still has chosen extensions to apply fills only 1/backlogShare of each lane's
// cap. By default that is over 10,000 commands.
const backlogShare = 16

// receive handles a batch from any source. soon says that it is about to be settled.
func (r *receiver) receive(from int, b *Batch, soon bool) {
	l := r.lanes.open(b.Lane)
	if l == nil || b.Position <= l.taken() {
		return
	}
	l.hear(b.Position, from)
	if b.Position == l.taken()+1 && r.mayTake(l, soon) {
		r.take(l, b)
		r.takeEarly(l)
	} else if kept := r.lanes.keepEarly(l, b); !kept {
		r.health.droppedAt = r.timing.now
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
func (r *receiver) mayTake(l *lane, soon bool) bool {
	underCap := l.slotBytes < 2*r.cfg.LaneBytes && len(l.slots) < 2*maxLaneBatches
	tooFarAhead := !soon && l.slotBytes >= r.cfg.LaneBytes/backlogShare && r.learner.chosenThrough() > r.base.length
	outOfTurn := !soon && l.taken() == 0 && r.lanes.holdsJoinBefore(l.id)
	return (underCap && !tooFarAhead && !outOfTurn || l.taken() < l.needed) && r.recorder.room()
}

func (r *receiver) takeEarly(l *lane) {
	for len(l.early) > 0 {
		b := l.early[l.taken()+1]
		if b == nil || !r.mayTake(l, false) {
			return
		}
		r.take(l, b)
	}
}

// take logs the lane's next batch, and votes on it.
func (r *receiver) take(l *lane, b *Batch) {
	s := l.append(b, r.log.at)
	s.takenAt = r.peers.Listened()
	r.timing.seeBatch(b)
	r.probe.consider(s)
	r.log.record(b)
	if r.self.Voting() {
		r.acceptor.vote(s, r.self.Member())
	}
}

// gather takes the batches that an extension names, as far as it can, and has the others
// fetched. The witness is a replica that should have them. It reports whether all are now in
// the log.
func (r *receiver) gather(e *extension, witness int) (all bool) {
	all = true
	for i := range e.parts {
		p := &e.parts[i]
		l := r.lanes.open(p.lane)
		if l == nil {
			return false // from a history that lost
		}
		if p.last() > l.taken() {
			// The batches of an extension may exceed the lane's caps, or it could never be accepted.
			// That is bounded, since proposers have caps too. But a replica that is behind could be
			// named any number of batches, so it makes the exception only for the next extension that it
			// must apply.
			if e.index == r.base.length+1 || !r.behind() {
				l.needed = max(l.needed, p.last())
			}
			l.hear(p.last(), witness)
			r.takeEarly(l)
			all = all && p.last() <= l.taken()
		}
		all = all && l.admits(p.picks) // or else it is of another history
	}
	return all
}

// gatherTail is gather for the tail in a promise. A candidate needs all of it even if it is
// behind, since only a new ballot may be able to tell what is chosen. That is no more than
// the witness holds.
func (r *receiver) gatherTail(tail []*extension, witness int) (all bool) {
	all = true
	for _, e := range tail {
		r.lanes.need(e)
		all = r.gather(e, witness) && all
	}
	return all
}

// behind reports that more is known to be chosen than has been applied here.
func (r *receiver) behind() bool {
	return max(r.learner.chosenThrough(), r.health.FurthestBase()) > r.base.length
}

// gatherLogged opens the lanes of an extension that was read from the log, and takes its
// batches. It reports whether the extension can be settled next.
func (r *receiver) gatherLogged(e *extension) (ready bool) {
	return r.gather(e, r.cfg.ID) && r.learner.contradiction(e) == nil
}

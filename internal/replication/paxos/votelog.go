package paxos

import "slices"

// vote is an acceptor's verdict on one batch: phase 2b of the fast ballot.
type vote struct {
	lane     LaneID
	position uint64
	// base is the acceptor's base when it voted.
	base  uint64
	clean Bits
	// abstains says that none of the acceptor's later votes in this era will be clean either. So it
	// is as good as an unclean vote on every batch that is still to come. It is not logged, since
	// a replica that restarts votes nothing clean before its Join, which ends the era.
	abstains bool
	// time is that of the message which brought it. Only a receiver sets it.
	time int64
}

// voteLog is an acceptor's votes in the order cast. They are numbered without gaps. Those
// before start have been dropped, because their batches are settled or they were given new
// numbers.
//
// Others read it only in order, which the safety of the fast path depends on: whoever has seen
// an acceptor's vote on one command has also seen its votes on all the commands that it met
// earlier.
type voteLog struct {
	start uint64
	cast  []castVote
}

type castVote struct {
	vote
	slot *slot
}

func (l *voteLog) end() uint64 { return l.start + uint64(len(l.cast)) }

// vote calls a batch's commands clean if they conflict with nothing in the pending set, and the batch is not late.
func (a *acceptor) vote(s *slot, member bool) {
	clean := a.pending.admit(s.batch).without(s.settled)
	// Before its Join a replica may have forgotten votes that it sent to the
	// coordinator unsynced, and a clean vote could contradict them.
	if !member {
		clean = Bits{}
	}
	if a.base.judgesStamps() && a.timing.findsLate(s.batch) {
		clean = Bits{}
	}
	v := vote{lane: s.batch.Lane, position: s.batch.Position, base: a.base.length, clean: clean}
	if a.abstaining() {
		v.clean, v.abstains = Bits{}, true
	}
	s.ownVote.withheld = a.withholds(s.batch)
	a.appendVote(v, s)
	a.log.recordAct(a.votes.cast[len(a.votes.cast)-1].logged())
}

func (a *acceptor) appendVote(v vote, s *slot) {
	s.isPending = true
	a.votes.cast = append(a.votes.cast, castVote{v, s})
}

// discardVotes forgets the vote log and the pending set. They go together: a
// coordinator that reads "voted on x" relies on x being in the pending set.
func (a *acceptor) discardVotes() {
	for _, v := range a.votes.cast {
		v.slot.isPending = false
	}
	a.votes, a.pending = voteLog{start: a.votes.end()}, pendingSet{}
}

// trimVotes drops the votes on settled batches. unsettled is the number of batches that are not.
func (a *acceptor) trimVotes(unsettled int) {
	l := &a.votes
	for len(l.cast) > 0 && l.cast[0].slot.gone {
		l.cast[0].slot = nil
		l.cast = l.cast[1:]
		l.start++
	}
	// A batch that reaches no other replica cannot be settled, and its vote would keep all later
	// ones in memory. So once most of the log is on settled batches, the remaining votes get new
	// numbers at its end. They keep their order, so a replica that reads them again learns nothing
	// new.
	if len(l.cast) > 4*unsettled+64 {
		a.cfg.Trace.Print("renumbered a vote log")
		l.start = l.end()
		l.cast = slices.DeleteFunc(l.cast, func(v castVote) bool { return v.slot.gone })
		a.log.recordAct(&progress{a.log.progress}) // any record will do: it is the sync that counts
	}
}

// takeVotes fills m with the votes that are new to a replica, and reports whether there is
// anything to tell it. Learners can use only durable votes. The coordinator gets them at
// once, so that the classic path waits for one sync and not two.
func (a *acceptor) takeVotes(m *votes, to int, toCoordinator, again bool) bool {
	l, sent, durable := &a.votes, &a.sent[to], a.log.durable.votesEnd
	first, limit := max(sent.votes, l.start), durable
	if toCoordinator {
		limit = l.end()
	}
	limit = max(limit, first)
	if first == limit && sent.durable == durable && !again {
		return false
	}
	m.start, m.base, m.first, m.durable, m.votes = l.start, a.base.length, first, durable, m.votes[:0]
	for _, v := range l.cast[first-l.start : limit-l.start] {
		m.votes = append(m.votes, v.vote)
	}
	sent.votes, sent.durable = limit, durable
	return true
}

// resendVotes goes back to a number, for a replica that has missed some.
func (a *acceptor) resendVotes(to int, from uint64) { a.sent[to].votes = min(a.sent[to].votes, from) }

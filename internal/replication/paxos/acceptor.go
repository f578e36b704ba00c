package paxos

// acceptor is the memory of the protocol. In the fast ballot it votes on batches
// (votelog.go). In classic ballots it promises and accepts, as in ordinary Paxos, except
// that a ballot's value is a whole history, which it accepts a piece at a time.
//
// It announces a promise, an acceptance or a vote only once that is durable. The one exception
// is that the coordinator gets votes before their sync (see takeVotes).
type acceptor struct {
	cfg    *Config
	base   *base
	log    *logBuffer
	timing *timing

	// The pending set holds exactly the unsettled batches of the vote log.
	pending pendingSet
	votes   voteLog
	// It abstains in every era that starts before this index.
	abstainsBefore uint64
	// sent is how much of the vote log each replica has been told of.
	sent [MaxReplicas]struct{ votes, durable uint64 }

	// It accepts nothing in a ballot below promised, and accepted is the last ballot in which it
	// did accept. The tail holds the extensions that it has accepted there and not yet applied. It
	// always continues the base.
	promised, accepted ballot
	tail               []*extension
	// through names the history that it accepted last, and announced the one that it last told the
	// learners of.
	through, announced acceptance
	// owesPromise holds the ballot of each candidate that has not been answered.
	owesPromise [MaxReplicas]ballot
}

// promise refuses every ballot below b from now on, and reports whether that is news.
func (a *acceptor) promise(b ballot) (raised bool) {
	if raised = a.promised.less(b); raised {
		a.promised = b
		a.log.promiseChanged, a.log.acted = true, true
	}
	return raised
}

// takePromise is phase 1b. It returns the answer that a candidate is owed, once that is durable, or nil.
func (a *acceptor) takePromise(to int) *promise {
	if owed := a.owesPromise[to]; owed.round == 0 || owed != a.promised || a.log.durable.promised != a.promised {
		return nil
	}
	a.owesPromise[to] = ballot{}
	m := &promise{ballot: a.promised, base: a.base.length, accepted: a.accepted, tail: a.tail, joined: a.base.joined}
	for _, e := range a.tail {
		e.noteJoins(&m.joined)
	}
	return m
}

// tailIn returns what it has accepted in a ballot. A higher ballot starts again from the base.
func (a *acceptor) tailIn(b ballot) []*extension {
	if a.accepted != b {
		return nil
	}
	return a.tail
}

// next returns the proposal's extension that could be accepted next, or nil. The run holds
// those that the caller already means to accept, which follow the tail.
func (a *acceptor) next(p *proposal, run []*extension) *extension {
	if len(run) == 0 {
		run = a.tailIn(p.ballot)
	}
	length, previous := a.base.length, a.base.origin
	if last := len(run) - 1; last >= 0 {
		length, previous = run[last].index, run[last].origin
	}
	if e := p.extensions[length+1]; e != nil && e.previous == previous {
		return e
	}
	return nil
}

// accept is phase 2b. The run's batches are in the log, and its ballot has been promised.
func (a *acceptor) accept(b ballot, run []*extension) {
	kept := a.tailIn(b)
	if len(a.tail) > len(kept) {
		a.cfg.Trace.Print("replaced an accepted tail")
	}
	a.accepted, a.tail = b, append(kept, run...)
	a.through = acceptance{b, run[len(run)-1].index}
	a.log.recordAct(&extend{ballot: b, extensions: run})
}

// takeAcceptance returns how much is durably accepted, if that is news or must be repeated.
func (a *acceptor) takeAcceptance(again bool) (news acceptance, ok bool) {
	news = a.log.durable.accepted
	// An acceptance below the promise is never repeated. A replica whose disk was rolled back may
	// have made it against a promise that it had forgotten. Learners allow for that while the
	// replica says that it is unverified, but after its Join they would count the acceptance in
	// full.
	if news.ballot.less(a.promised) || news == a.announced && !again {
		return news, false
	}
	a.announced = news
	return news, true
}

// inTail reports whether it has accepted the extension with that name, and not yet applied it.
func (a *acceptor) inTail(index uint64, origin ballot) bool {
	from := a.base.length
	return index > from && index-from <= uint64(len(a.tail)) && a.tail[index-from-1].origin == origin
}

// followBase is called when the base has grown. It drops the extensions that are now in the
// base from the tail, and the batches that they settled from the pending set.
func (a *acceptor) followBase(settled []*slot) {
	a.tail = a.base.beyond(a.tail)
	for _, s := range settled {
		if s.isPending {
			a.pending.release(s.batch)
		}
	}
}

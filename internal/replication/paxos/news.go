package paxos

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
)

// Every heartbeat names the last extension of its sender's base, by its index and the ballot
// that built it. Equal names mean equal histories. So a replica can tell from that name alone
// whether it has accepted all that the peer knows to be chosen, or lacks some of it.

// hearBase learns that extensions in this replica's tail are chosen, if a peer has applied
// them. So an acceptor that has missed only the others' acceptances can go on without fetching
// anything.
func (r *receiver) hearBase(s *status) {
	if s.chosenIn.round == 0 || !r.acceptor.inTail(s.base, s.baseOrigin) {
		return
	}
	for _, e := range r.acceptor.tail[:s.base-r.base.length] {
		r.learner.hearChosen(&chosen{s.chosenIn, e})
	}
}

// LacksChosen reports proof that some chosen extension is in neither the base nor the tail.
// Only with that proof may a replica replace its state, and it must accept nothing from the
// moment that it asks until it has a complete state again (Capacity.Replacing).
//
// Then no acceptor of the newest chosen extension is ever without its state. They
// are a majority, and each holds the whole history, so any minority may be lost.
func (r *receiver) LacksChosen() bool {
	return slices.ContainsFunc(r.peers.list, func(p peer) bool {
		return p.status.base > r.base.length && !r.acceptor.inTail(p.status.base, p.status.baseOrigin)
	})
}

// NextIsOnItsWay reports that whatever the next extension still needs may only be late.
// A link keeps its order, so it is lost only once its sender has said that it is further on.
func (r *receiver) NextIsOnItsWay() bool {
	maySend := func(id int) bool { return r.peers.Punctual(id) && r.peers.list[id].status.base <= r.base.length }
	e := r.learner.proposal.extensions[r.base.length+1]
	if e == nil {
		return maySend(r.learner.proposal.ballot.owner.Replica)
	}
	return !slices.ContainsFunc(e.parts, func(p part) bool {
		return r.lanes.closed(p.lane) || p.last() > r.lanes.taken(p.lane) && !maySend(p.lane.Replica)
	})
}

// Tip is that name, for a replica that gets no heartbeats from its sender.
type Tip struct {
	base             uint64
	origin, chosenIn ballot
}

// Tip names the last extension of the base.
func (r *receiver) Tip() Tip { return Tip{r.base.length, r.base.origin, r.base.chosenIn} }

// HearTip is hearBase for one. A voter that has accepted a Stop may hear in no other way that it was chosen.
func (r *receiver) HearTip(t Tip) {
	r.hearBase(&status{base: t.base, baseOrigin: t.origin, chosenIn: t.chosenIn})
}

// Lacks is LacksChosen for one.
func (r *receiver) Lacks(t Tip) bool {
	return t.base > r.base.length && !r.acceptor.inTail(t.base, t.origin)
}

// Write encodes it.
func (t Tip) Write(w *wire.Writer) {
	w.Uint(t.base)
	t.origin.write(w)
	t.chosenIn.write(w)
}

// ReadTip reads what Write wrote.
func ReadTip(r *wire.Reader) Tip { return Tip{r.Uint(), readBallot(r), readBallot(r)} }

package paxos

import "slices"

// Every heartbeat names the last extension of its sender's base, by its index and the ballot
// that built it. Equal names mean equal histories. So a replica can tell from that name alone
// whether it has accepted all that the peer knows to be chosen, or lacks some of it.

// hearBase learns that extensions in this replica's tail are chosen, if a peer has applied
// them. So an acceptor that has missed only the others' acceptances can go on without fetching
// anything.
func (n *Node) hearBase(s *status) {
	if s.chosenIn.round == 0 || !n.acceptor.inTail(s.base, s.baseOrigin) {
		return
	}
	for _, e := range n.acceptor.tail[:s.base-n.base.length] {
		n.learner.hearChosen(&chosen{s.chosenIn, e})
	}
}

// LacksChosen reports proof that some chosen extension is in neither the base nor the tail.
// Only with that proof may a replica replace its state, and it must accept nothing from the
// moment that it asks until it has a complete state again (Capacity.Replacing).
//
// Then no acceptor of the newest chosen extension is ever without its state. They
// are a majority, and each holds the whole history, so any minority may be lost.
func (n *Node) LacksChosen() bool {
	return slices.ContainsFunc(n.peers.list, func(p peer) bool {
		return p.status.base > n.base.length && !n.acceptor.inTail(p.status.base, p.status.baseOrigin)
	})
}

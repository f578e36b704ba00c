package paxos

import (
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
)

// A quorum of grants that relies on an unverified disk needs every replica, so one broken link could keep
// a whole cluster from starting. A request and its answer may therefore make a detour, which the owner arranges.
// They are the same messages, under the same checks, as on a link that is slow and loses all else.

// detours holds what must go round.
type detours struct {
	// request is the last that this replica has made. A detour repeats it, as a network might.
	request *reserve
	// asked are the peers that have asked by a detour, and answers holds what is ready for them.
	asked   rejoin.Set
	answers [MaxReplicas]*reservations
}

// Unreached returns the peers that this replica may need for its start, and is not in touch with. That it is
// verified itself is no excuse: an unverified replica may need its vote.
func (m *membership) Unreached() (unreached rejoin.Set) {
	if !m.cfg.StrictStart || m.self.Member() || m.detours.request == nil || m.peers.voters(anyStatus).Reaches(m.cfg.quorum().majority) {
		return 0
	}
	for id := range m.cfg.Replicas {
		unreached.Put(id, id != m.cfg.ID && !m.peers.connected(id))
	}
	return unreached
}

// DetourRequest appends to dst a frame for a peer that is Unreached.
func (n *Node) DetourRequest(dst []byte, to int) []byte {
	return n.appendLone(dst, to, n.membership.detours.request)
}

// DetourAnswer appends to dst the frame that answers a peer's DetourRequest, if that is ready. Call it after every Flush.
func (n *Node) DetourAnswer(dst []byte, to int) (frame []byte, ok bool) {
	answer := n.membership.detours.answers[to]
	if answer == nil || n.sentry.err != nil {
		return dst, false
	}
	n.membership.detours.answers[to] = nil
	return n.appendLone(dst, to, answer), true
}

func (n *Node) appendLone(dst []byte, to int, m message) []byte {
	w := wire.Writer(dst)
	n.writeHeader(&w, to)
	appendMessage(&w, m)
	return w
}

// StepDetour takes in a frame that has made a detour. Its sender does not count as heard, since nothing else would reach it.
func (n *Node) StepDetour(from int, f *Frame) {
	if !n.sentry.admits(from, f) {
		return
	}
	for _, m := range f.messages {
		switch m.kind() {
		case kindReserve:
			n.membership.detours.asked.Put(from, true)
		case kindReservations:
			n.self.NoteLost(from, false) // only a trusted disk answers
		default:
			continue
		}
		n.dispatch(sender{from, f.incarnation, f.needs}, m)
	}
}

package replica

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
)

// After a reboot a replica needs every peer's word: a grant, or that its disk is lost. It asks those that it
// cannot reach through all the others, who pass the frame on unchanged. Nothing else goes that way, so the
// coordinator of such a start must be in touch with everybody itself.

// detour is a frame's body that goes from one replica to another through a third.
type detour struct {
	from, to int
	purpose  purpose
	// ticket was drawn by the asker since it started, and comes back with the answer. So a word
	// that has waited at the third since before then is never taken for news.
	ticket uint64
	// protocol is nil for purposeLost.
	protocol *paxos.Frame
	// whole is the frame as it came.
	whole []byte
}

type purpose int

const (
	purposeRequest purpose = iota
	purposeAnswer
	// purposeLost is the answer of a replica whose disk is empty, damaged or old.
	purposeLost
	purposes
)

func readDetour(r *wire.Reader, whole []byte, decoder *paxos.Decoder) (m *detour, err error) {
	m = &detour{from: r.Below(paxos.MaxReplicas), to: r.Below(paxos.MaxReplicas), purpose: purpose(r.Below(int(purposes))), ticket: r.Uint(), whole: whole}
	if m.purpose != purposeLost {
		m.protocol, err = decoder.Frame(r.Take(len(r.Rest())))
	}
	return m, err
}

// detours is what a Node remembers of them.
type detours struct {
	// ticket is zero until this Node first asks. theirs holds the last ticket of each peer.
	ticket uint64
	theirs [paxos.MaxReplicas]uint64
	// dueAt is when it next asks, or zero before its first turn.
	dueAt time.Duration
}

// askUnreached gives the direct links time first.
func (n *Node) askUnreached() {
	d := &n.detours
	if n.now < d.dueAt {
		return
	}
	first := d.dueAt == 0
	if d.dueAt = n.now + n.Protocol.Timeouts.Dead; first {
		return
	}
	for _, to := range n.paxos.Unreached().IDs() {
		if d.ticket == 0 {
			d.ticket = n.rand().Uint64() | 1
		}
		request := n.paxos.DetourRequest(n.beginDetour(to, purposeRequest, d.ticket), to)
		if n.sendRound(to, request); n.paxos.LooksVeryOld(to) {
			n.env.Send(to, request, false) // the link may be sound, and the only one
		}
	}
}

func (n *Node) answerByDetour(to int) {
	if ticket := n.detours.theirs[to]; ticket != 0 {
		if frame, ok := n.paxos.DetourAnswer(n.beginDetour(to, purposeAnswer, ticket), to); ok {
			n.sendRound(to, frame)
		}
	}
}

func (n *Node) beginDetour(to int, p purpose, ticket uint64) wire.Writer {
	return n.address(n.sender.begin(kindDetour), to, p, ticket)
}

func (n *Node) address(w wire.Writer, to int, p purpose, ticket uint64) wire.Writer {
	w.Int(n.Protocol.ID)
	w.Int(to)
	w.Int(int(p))
	w.Uint(ticket)
	return w
}

// sendRound sends a frame to all but the replica that it is for.
func (n *Node) sendRound(to int, frame []byte) {
	for via := range n.Protocol.Replicas {
		if via != to && via != n.Protocol.ID {
			n.env.Send(via, frame, false)
		}
	}
}

// hearDetour goes by the name in the frame, which is that of the replica that made it.
func (n *Node) hearDetour(via int, f *Frame, m *detour) {
	id, replicas := n.Protocol.ID, n.Protocol.Replicas
	switch {
	case m.from >= replicas || m.to >= replicas || m.from == id || n.Name().Foreign(f.name):
	case m.to != id:
		if via == m.from && via != m.to {
			n.env.Send(m.to, m.whole, false)
		}
	case m.purpose == purposeRequest:
		n.hearDetouredRequest(via, f, m)
	case n.standing == blank || m.ticket != n.detours.ticket:
	case m.purpose == purposeLost:
		n.trace.Print("heard of a lost disk by a detour")
		n.paxos.NoteLost(m.from, true)
	case f.name == n.Name():
		n.trace.Print("was answered by a detour")
		n.paxos.StepDetour(m.from, m.protocol)
	}
}

func (n *Node) hearDetouredRequest(via int, f *Frame, m *detour) {
	// A founder's folder is lost to a cluster that has a name, as in hearBeacon.
	founder := !n.Name().Complete() && f.name.Complete()
	if n.standing != blank && !founder {
		if f.name != n.Name() {
			return
		}
		if _, _, trusted := n.paxos.Knows(m.from); trusted && !n.paxos.LostTo(m.protocol) {
			n.detours.theirs[m.from] = m.ticket
			n.room.tellProtocol()
			n.paxos.StepDetour(m.from, m.protocol)
			return
		}
	}
	// A blank Node has no format of its own.
	answer := n.address(appendHeader(nil, kindDetour, n.Name(), f.format, f.epoch), m.from, purposeLost, m.ticket)
	if n.sendRound(m.from, answer); via == m.from {
		n.env.Send(via, answer, false)
	}
}

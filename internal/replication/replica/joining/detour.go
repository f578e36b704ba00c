package joining

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/localcopy"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
)

// Rerouter takes a start round a broken link, by way of a third replica.
type Rerouter struct {
	shared *shared.State
	local  *localcopy.Copy
	sender *frames.Sender
	// receive takes in a frame that has been relayed.
	receive func(from int, f *frames.Frame)

	detours detours
}

// NewRerouter returns one that has asked nobody yet.
func NewRerouter(state *shared.State, local *localcopy.Copy, out *frames.Sender, receive func(from int, f *frames.Frame)) *Rerouter {
	return &Rerouter{shared: state, local: local, sender: out, receive: receive}
}

// ForgetPeers is for another epoch, in which the ids are others'.
func (r *Rerouter) ForgetPeers() { r.detours = detours{} }

// detours is what a Node remembers of them.
type detours struct {
	// ticket is zero until this Node first asks. theirs holds the last ticket of each peer.
	ticket uint64
	theirs [paxos.MaxReplicas]uint64
	// dueAt is when it next asks, or zero before its first turn.
	dueAt time.Duration
}

// AskUnreached gives the direct links time first.
func (r *Rerouter) AskUnreached() {
	d := &r.detours
	if r.shared.Now < d.dueAt {
		return
	}
	first := d.dueAt == 0
	if d.dueAt = r.shared.Now + r.shared.Protocol.Timeouts.Dead; first {
		return
	}
	for _, to := range r.local.Paxos.Unreached().IDs() {
		if d.ticket == 0 {
			d.ticket = r.shared.Rand().Uint64() | 1
		}
		request := r.local.Paxos.DetourRequest(r.beginDetour(to, frames.PurposeRequest, d.ticket), to)
		if r.sendRound(to, request); r.local.Paxos.LooksVeryOld(to) {
			r.shared.Env.Send(to, request, false) // the link may be sound, and the only one
		}
	}
}

func (r *Rerouter) AnswerByDetour(to int) {
	if ticket := r.detours.theirs[to]; ticket != 0 {
		if frame, ok := r.local.Paxos.DetourAnswer(r.beginDetour(to, frames.PurposeAnswer, ticket), to); ok {
			r.sendRound(to, frame)
		}
	}
}

func (r *Rerouter) beginDetour(to int, p frames.Purpose, ticket uint64) wire.Writer {
	return r.address(r.sender.Begin(frames.KindDetour), to, p, ticket)
}

func (r *Rerouter) address(w wire.Writer, to int, p frames.Purpose, ticket uint64) wire.Writer {
	w.Int(r.shared.Protocol.ID)
	w.Int(to)
	w.Int(int(p))
	w.Uint(ticket)
	return w
}

// sendRound sends a frame to all but the replica that it is for.
func (r *Rerouter) sendRound(to int, frame []byte) {
	for via := range r.shared.Protocol.Replicas {
		if via != to && via != r.shared.Protocol.ID {
			r.shared.Env.Send(via, frame, false)
		}
	}
}

// HearDetour goes by the name in the frame, which is that of the replica that made it.
func (r *Rerouter) HearDetour(via int, f *frames.Frame, m *frames.Detour) {
	id, replicas := r.shared.Protocol.ID, r.shared.Protocol.Replicas
	switch {
	case m.From >= replicas || m.To >= replicas || m.From == id || r.shared.Name().Foreign(f.Name):
	case m.To != id:
		if via == m.From && via != m.To {
			r.shared.Env.Send(m.To, m.Whole, false)
		}
	case m.Purpose == frames.PurposeRequest:
		r.hearDetouredRequest(via, f, m)
	case r.shared.Standing == shared.Blank || m.Ticket != r.detours.ticket:
	case m.Purpose == frames.PurposeLost:
		r.shared.Trace.Print("heard of a lost disk by a detour")
		r.local.Paxos.NoteLost(m.From, true)
	case f.Name == r.shared.Name():
		r.shared.Trace.Print("was answered by a detour")
		r.local.Paxos.StepDetour(m.From, m.Protocol)
	}
}

func (r *Rerouter) hearDetouredRequest(via int, f *frames.Frame, m *frames.Detour) {
	// A founder's folder is lost to a cluster that has a name, as in HearBeacon.
	founder := !r.shared.Name().Complete() && f.Name.Complete()
	if r.shared.Standing != shared.Blank && !founder {
		if f.Name != r.shared.Name() {
			return
		}
		if _, _, trusted := r.local.Paxos.Knows(m.From); trusted && !r.local.Paxos.LostTo(m.Protocol) {
			r.detours.theirs[m.From] = m.Ticket
			r.local.Room.TellProtocol()
			r.local.Paxos.StepDetour(m.From, m.Protocol)
			return
		}
	}
	// A blank Node has no format of its own.
	answer := r.address(frames.AppendHeader(nil, frames.KindDetour, r.shared.Name(), f.Format, f.Epoch), m.From, frames.PurposeLost, m.Ticket)
	if r.sendRound(m.From, answer); via == m.From {
		r.shared.Env.Send(via, answer, false)
	}
}

package joining

import (
	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
)

// AskForRelays is a chore, and part of a blank voter's turn.
func (r *Rerouter) AskForRelays() {
	voters := &r.sender.Relays
	if r.shared.Now < voters.DueAt || r.shared.Err != nil {
		return
	}
	needless := voters.DueAt == 0 || !r.peersKnowRelays() || !r.awaitsAJoin()
	hasMajority := r.shared.Standing != shared.Blank && r.local.Paxos.State().Member && r.local.Paxos.HasMajority()
	voters.DueAt = r.shared.Now + r.shared.Protocol.Timeouts.Dead
	for to := range r.shared.Protocol.Replicas {
		switch p := &voters.Peers[to]; {
		case needless || to == r.shared.Protocol.ID || !p.Wanted && (hasMajority || r.shared.Standing != shared.Blank && r.local.Paxos.Peer(to).Connected):
			p.ReachedAt, p.Wanted = r.shared.Now, false
		case p.Wanted || r.shared.Now-p.ReachedAt > r.shared.Protocol.Timeouts.Stuck():
			p.Wanted = true
			r.sendRound(to, r.sender.BeginRelayed(to))
		}
	}
}

// peersKnowRelays is false among founders, who may be of any release. In an old format, no earlier release runs beside this one.
func (r *Rerouter) peersKnowRelays() bool {
	heard := r.sender.Relays.HeardFormat
	return max(r.shared.Format(), heard) >= format.Nine || r.local.InOldFormat() || heard != 0 && heard < r.shared.Formats.Served
}

// awaitsAJoin reports that this replica has yet to join, or that a peer has whose disk is lost.
func (r *Rerouter) awaitsAJoin() bool {
	return r.shared.Standing == shared.Blank || !r.local.Paxos.State().Member || r.local.Paxos.LostDisks() != 0
}

// NoteReached is for any frame of a fellow. A blank Node has nothing else to go by.
func (r *Rerouter) NoteReached(from int, f *frames.Frame) {
	if r.shared.Standing == shared.Blank && f.Name.Complete() && !r.shared.Name().Foreign(f.Name) {
		r.sender.Relays.HeardFormat, r.sender.Relays.Peers[from].ReachedAt = f.Format, r.shared.Now
	}
}

func (r *Rerouter) HearRelayed(via int, f *frames.Frame, m *frames.Relayed) {
	id, replicas, p := r.shared.Protocol.ID, r.shared.Protocol.Replicas, &r.sender.Relays.Peers[m.From]
	switch {
	case m.From >= replicas || m.To >= replicas || m.From == id || r.shared.Name().Foreign(f.Name):
	case m.To != id:
		if via == m.From && via != m.To {
			r.shared.Env.Send(m.To, m.Whole, false)
		}
	case m.Inner == nil:
		r.openRelay(p, via, m.Ticket)
	case m.Echo == r.sender.Relays.Ticket && m.Echo != 0 && m.Inner.Epoch == f.Epoch:
		r.shared.Trace.Print("heard a peer by a relay")
		if p.Wanted {
			r.openRelay(p, via, m.Ticket)
		}
		r.receive(m.From, m.Inner)
	}
}

func (r *Rerouter) openRelay(p *frames.Relay, via int, ticket uint64) {
	p.Until, p.Via, p.Ticket = r.shared.Now+r.shared.Protocol.Timeouts.Stuck(), via, ticket
}

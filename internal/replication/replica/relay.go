package replica

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
)

// A start may need more than a majority: every replica's vote after a reboot, or most of the others' word for a new disk.
// So a replica that has yet to join has a third stand in for a link that stays broken. To the two ends that is a
// slow link, with no bulk data. It ends soon after the Join, since a member needs only a majority.
// Members do the same if they lack that majority, and a replica with a lost disk waits for it.

// relayed is a frame's body that goes from one voter to another through a third.
type relayed struct {
	from, to int
	// ticket was drawn by the sender since it took its seat, and echo is the receiver's. So
	// a frame that has waited at the third since before then is never taken for news.
	ticket, echo uint64
	// inner is nil if the sender only asks for the relay to begin, or to go on.
	inner *Frame
	whole []byte
}

func readRelayed(r *wire.Reader, whole []byte, decoder *paxos.Decoder, supported format.Range) (m *relayed, err error) {
	m = &relayed{from: r.Below(paxos.MaxReplicas), to: r.Below(paxos.MaxReplicas), ticket: r.Fixed(), echo: r.Fixed(), whole: whole}
	if rest := r.Rest(); len(rest) > 0 && rest[0]&^hasEpoch != kindRelayed {
		m.inner, err = ParseFrame(r.Take(len(rest)), decoder, supported)
	}
	return m, err
}

// relays is what a Node knows of them in one epoch.
type relays struct {
	ticket uint64
	peers  [paxos.MaxReplicas]relay
	// heardFormat is for a blank Node, which has none of its own.
	heardFormat format.Number
	dueAt       time.Duration
}

// relay is the way to one peer.
type relay struct {
	// reachedAt is when there was last no need of it. Once there has been, it stays wanted until the Join.
	reachedAt time.Duration
	wanted    bool
	// Until then, frames go by way of via, with the peer's ticket.
	until  time.Duration
	via    int
	ticket uint64
}

func (l *life) isRelayed(peer int) bool {
	return peer < paxos.MaxReplicas && l.now < l.relays.peers[peer].until
}

// sendToFellow uses the direct link too, since that may have been mended.
func (s *sender) sendToFellow(to int, frame []byte) {
	if s.env.Send(to, frame, false); s.isRelayed(to) {
		s.env.Send(s.relays.peers[to].via, append(s.beginRelayed(to), frame...), false)
	}
}

func (s *sender) beginRelayed(to int) wire.Writer {
	if s.relays.ticket == 0 {
		s.relays.ticket = s.rand().Uint64() | 1
	}
	w := appendHeader(nil, kindRelayed, s.beacons.Names.Own(), max(s.Format(), s.relays.heardFormat), s.seat.voters.Epoch)
	w.Int(s.Protocol.ID)
	w.Int(to)
	w.Fixed(s.relays.ticket)
	w.Fixed(s.relays.peers[to].ticket)
	return w
}

// askForRelays is a chore, and part of a blank voter's turn.
func (n *Node) askForRelays() {
	r := &n.relays
	if n.now < r.dueAt || n.err != nil {
		return
	}
	needless := r.dueAt == 0 || !n.peersKnowRelays() || !n.awaitsAJoin()
	hasMajority := n.standing != blank && n.paxos.State().Member && n.paxos.HasMajority()
	r.dueAt = n.now + n.Protocol.Timeouts.Dead
	for to := range n.Protocol.Replicas {
		switch p := &r.peers[to]; {
		case needless || to == n.Protocol.ID || !p.wanted && (hasMajority || n.standing != blank && n.paxos.Peer(to).Connected):
			p.reachedAt, p.wanted = n.now, false
		case p.wanted || n.now-p.reachedAt > n.Protocol.Timeouts.Stuck():
			p.wanted = true
			n.sendRound(to, n.sender.beginRelayed(to))
		}
	}
}

// peersKnowRelays is false among founders, who may be of any release. In an old format, no earlier release runs beside this one.
func (n *Node) peersKnowRelays() bool {
	heard := n.relays.heardFormat
	return max(n.Format(), heard) >= format.Nine || n.inOldFormat() || heard != 0 && heard < n.Formats.Served
}

// awaitsAJoin reports that this replica has yet to join, or that a peer has whose disk is lost.
func (n *Node) awaitsAJoin() bool {
	return n.standing == blank || !n.paxos.State().Member || n.paxos.LostDisks() != 0
}

// noteReached is for any frame of a fellow. A blank Node has nothing else to go by.
func (n *Node) noteReached(from int, f *Frame) {
	if n.standing == blank && f.name.Complete() && !n.Name().Foreign(f.name) {
		n.relays.heardFormat, n.relays.peers[from].reachedAt = f.format, n.now
	}
}

func (n voter) hearRelayed(via int, f *Frame, m *relayed) {
	id, replicas, p := n.Protocol.ID, n.Protocol.Replicas, &n.relays.peers[m.from]
	switch {
	case m.from >= replicas || m.to >= replicas || m.from == id || n.Name().Foreign(f.name):
	case m.to != id:
		if via == m.from && via != m.to {
			n.env.Send(m.to, m.whole, false)
		}
	case m.inner == nil:
		n.openRelay(p, via, m.ticket)
	case m.echo == n.relays.ticket && m.echo != 0 && m.inner.epoch == f.epoch:
		n.trace.Print("heard a peer by a relay")
		if p.wanted {
			n.openRelay(p, via, m.ticket)
		}
		n.receive(m.from, m.inner)
	}
}

func (n *Node) openRelay(p *relay, via int, ticket uint64) {
	p.until, p.via, p.ticket = n.now+n.Protocol.Timeouts.Stuck(), via, ticket
}

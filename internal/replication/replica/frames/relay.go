package frames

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

// Relayed is a frame's body that goes from one voter to another through a third.
type Relayed struct {
	From, To int
	// Ticket was drawn by the sender since it entered this epoch, and Echo is the receiver's. So
	// a frame that has waited at the third since before then is never taken for news.
	Ticket, Echo uint64
	// Inner is nil if the sender only asks for the relay to begin, or to go on.
	Inner *Frame
	Whole []byte
}

func readRelayed(r *wire.Reader, whole []byte, decoder *paxos.Decoder, supported format.Range) (m *Relayed, err error) {
	m = &Relayed{From: r.Below(paxos.MaxReplicas), To: r.Below(paxos.MaxReplicas), Ticket: r.Fixed(), Echo: r.Fixed(), Whole: whole}
	if rest := r.Rest(); len(rest) > 0 && rest[0]&^hasEpoch != kindRelayed {
		m.Inner, err = Parse(r.Take(len(rest)), decoder, supported)
	}
	return m, err
}

// relays is what a Node knows of them in one epoch.
type relays struct {
	Ticket uint64
	Peers  [paxos.MaxReplicas]Relay
	// HeardFormat is for a blank Node, which has none of its own.
	HeardFormat format.Number
	DueAt       time.Duration
}

// Relay is the way to one peer.
type Relay struct {
	// ReachedAt is when there was last no need of it. Once there has been, it stays wanted until the Join.
	ReachedAt time.Duration
	Wanted    bool
	// Until then, frames go by way of via, with the peer's ticket.
	Until  time.Duration
	Via    int
	Ticket uint64
}

func (s *Sender) IsRelayed(peer int) bool {
	return peer < paxos.MaxReplicas && s.shared.Now < s.Relays.Peers[peer].Until
}

// sendToFellow uses the direct link too, since that may have been mended.
func (s *Sender) sendToFellow(to int, frame []byte) {
	if s.shared.Env.Send(to, frame, false); s.IsRelayed(to) {
		s.shared.Env.Send(s.Relays.Peers[to].Via, append(s.BeginRelayed(to), frame...), false)
	}
}

func (s *Sender) BeginRelayed(to int) wire.Writer {
	if s.Relays.Ticket == 0 {
		s.Relays.Ticket = s.shared.Rand().Uint64() | 1
	}
	w := AppendHeader(nil, kindRelayed, s.beacons.Names.Own(), max(s.shared.Format(), s.Relays.HeardFormat), s.shared.Membership.Voters.Epoch)
	w.Int(s.shared.Protocol.ID)
	w.Int(to)
	w.Fixed(s.Relays.Ticket)
	w.Fixed(s.Relays.Peers[to].Ticket)
	return w
}

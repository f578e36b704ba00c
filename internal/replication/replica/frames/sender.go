package frames

import (
	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
)

// Sender makes frames on the loop, all in one buffer.
type Sender struct {
	shared *shared.State
	// beacons knows the cluster's name.
	beacons *beacon.Exchange
	frame   []byte
	Relays  relays
	// Backlog is this replica's, for the protocol's frames.
	Backlog Backlog
}

// NewSender returns one that knows of no relays.
func NewSender(state *shared.State, beacons *beacon.Exchange) *Sender {
	return &Sender{shared: state, beacons: beacons}
}

// ForgetRelays is for another epoch, in which the ids are others'.
func (s *Sender) ForgetRelays() { s.Relays = relays{} }

func (s *Sender) Begin(kind byte) wire.Writer {
	return AppendHeader(s.frame[:0], kind, s.beacons.Names.Own(), s.shared.Handover.Format.Get(), s.shared.Membership.Voters.Epoch)
}

// SendProtocol empties the outbox for a peer, even if it is to stay silent.
func (s *Sender) SendProtocol(to int, p *paxos.Node, silent bool) {
	f := s.shared.Handover.Format.Get() // once, since it may rise meanwhile
	w := AppendHeader(s.frame[:0], kindProtocol, s.beacons.Names.Own(), f, s.shared.Membership.Voters.Epoch)
	if f >= format.Ten {
		s.Backlog.write(&w)
	}
	var ok bool
	s.frame, ok = p.Outbox(w, to)
	if ok && !silent {
		s.sendToFellow(to, s.frame)
	}
}

func (s *Sender) SendBeacon(to int, b beacon.Beacon) {
	f := s.shared.Handover.Format.Get() // once, since it may rise meanwhile
	w := AppendHeader(s.frame[:0], kindBeacon, s.beacons.Names.Own(), f, s.shared.Membership.Voters.Epoch)
	b.Write(&w, f)
	s.sendToFellow(to, w)
}

func (s *Sender) SendVacancy(to int) {
	s.frame = s.Begin(kindVacancy)
	s.sendToFellow(to, s.frame)
}

func (s *Sender) SendKeptTime(to int, k beacon.KeptTime) {
	w := s.Begin(kindKeptTime)
	k.Write(&w)
	s.sendToFellow(to, w)
}

func (s *Sender) SendRequest(to int, m *catchup.Request) {
	w := s.Begin(kindStreamRequest)
	m.Write(&w)
	s.shared.Env.Send(to, w, false)
}

// SendReport is from a blank Node too, which knows no format yet.
func (s *Sender) SendReport(to int, m *follow.Report) {
	w := AppendHeader(s.frame[:0], kindReport, s.beacons.Names.Own(), max(s.shared.Handover.Format.Get(), s.shared.Formats.Oldest, follow.LeastFormat), 0)
	m.Write(&w)
	s.shared.Env.Send(to, w, false)
}

func (s *Sender) SendBulletin(to int, b *follow.Bulletin) {
	w := s.Begin(kindBulletin)
	b.Write(&w)
	s.shared.Env.Send(to, w, false)
}

func (s *Sender) SendFences(to int, fences []follow.Fence) {
	w := s.Begin(kindFences)
	follow.WriteFences(&w, fences)
	s.shared.Env.Send(to, w, false)
}

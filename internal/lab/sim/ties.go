package sim

import (
	"encoding/binary"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// This file stands in for package peer's handshakes. A Node sends on numbered links, and the network carries
// frames between machines. Among the first voters those numbers are the same. Any other frame travels in an envelope:
//
//	envelopeMark | its way | the circle (8) | the frame

const envelopeMark, envelopeBytes = 0xff, 10

const (
	amongVoters byte = iota
	toSource
	toSeat
)

func address(machine int) string { return "machine:" + strconv.Itoa(machine) }

func machineAt(address string) int {
	return must(strconv.Atoi(strings.TrimPrefix(address, "machine:")))
}

// giveFlags makes a machine one of the first voters, or else their follower.
func (p *process) giveFlags() {
	s := &p.settings
	s.Self.Address, s.Follow, s.SpareAfter = address(p.id), p.id >= p.w.replicas, p.w.spareAfter
	for id := range p.w.replicas {
		s.Peers = append(s.Peers, address(id))
	}
	if p.w.children != nil {
		s.Self.Clients = s.Self.Address
	}
	if p.peers != nil {
		s.Peers, s.Follow = p.peers, false
		s.Protocol.ID, s.Protocol.Replicas = slices.Index(p.peers, s.Self.Address), len(p.peers)
	} else if p.follows != nil {
		s.Peers, s.Follow = p.follows, true
	} else if p.knowsOneVoter {
		s.Peers = s.Peers[p.id%p.w.replicas:][:1]
	}
	if p.ties.ID = roster.Nobody; !s.Follow {
		p.ties.Links.Circle(0, roster.Of(0, s.Peers), s.Protocol.ID)
	}
}

// Connect implements shared.Env.
func (p *process) Connect(t shared.Ties) {
	p.w.noteCircle(t.Voters)
	p.w.noteCircle(t.Planned)
	switch p.ties = t; {
	case p.w.children != nil:
	case t.Voters.Epoch > p.w.roster.Epoch:
		p.w.roster = t.Voters
	case t.Voters.Epoch == p.w.roster.Epoch && t.Voters.Key() != p.w.roster.Key():
		p.w.failf("machine %d has the voters %+v, and another %+v", p.id, t.Voters, p.w.roster)
	}
}

// voters returns the machines of the newest roster that any has had.
func (w *world) voters() []*machine { return w.machinesOf(w.roster) }

func (w *world) machinesOf(r roster.Roster) []*machine {
	if r.Epoch == 0 {
		return w.machines
	}
	var voters []*machine
	for _, m := range r.Members {
		voters = append(voters, w.addressee(machineAt(m.Address)))
	}
	return voters
}

// Linked implements shared.Env.
func (p *process) Linked(number int) bool {
	link := p.ties.Links[number]
	if link.Address == "" {
		return false
	}
	other := p.w.addressee(machineAt(link.Address))
	if other.process == nil || p.w.links[p.id][other.id].cut || p.w.links[other.id][p.id].cut {
		return false
	}
	return other.process.linkTo(p.id, amongVoters, link.Circle) >= 0
}

// Send implements shared.Env.
func (p *process) Send(number int, frame []byte, bulk bool) {
	to, way, circle := number-roster.FirstSeat, toSeat, uint64(0)
	if number < roster.FirstSeat {
		link := &p.ties.Links[number]
		if link.Address == "" {
			return
		}
		if to, way, circle = machineAt(link.Address), amongVoters, link.Circle; link.Follows() {
			way = toSource
		}
	}
	if way != amongVoters || circle != 0 {
		frame = append(binary.LittleEndian.AppendUint64([]byte{envelopeMark, way}, circle), frame...)
	}
	p.w.transmit(p.id, to, frame, bulk)
}

// unwrap returns the link on which a machine's frame arrives. If there is none, the two may swap notices instead.
func (p *process) unwrap(from int, data []byte) (number int, frame []byte) {
	way, circle := amongVoters, uint64(0)
	if data[0] == envelopeMark {
		way, circle, data = data[1], binary.LittleEndian.Uint64(data[2:]), data[envelopeBytes:]
	}
	if number = p.linkTo(from, way, circle); number < 0 && way == amongVoters && p.w.chance(0.2) {
		if caller := p.w.addressee(from).process; caller != nil {
			caller.notify(p, false)
			p.notify(caller, true)
		}
	}
	return number, data
}

func (p *process) linkTo(machine int, way byte, circle uint64) int {
	switch first := &p.ties.Links[machine]; {
	case way == toSource:
		return roster.FirstSeat + machine
	case way == amongVoters && circle == 0 && first.Circle == 0 && !first.Follows():
		return machine
	}
	return slices.IndexFunc(p.ties.Links[:], func(l roster.Link) bool {
		return l.Address != "" && machineAt(l.Address) == machine && l.Circle == circle && l.Follows() == (way == toSeat)
	})
}

func (p *process) notify(other *process, dialled bool) {
	if l, name, notice := &p.w.links[p.id][other.id], p.node.Name(), p.ties.Notice; !l.cut && notice != nil {
		p.w.carry(l, func() { other.do(func() { other.node.Notified(name, notice, dialled) }) })
	}
}

// lose tells the Node that all a machine's connections have closed.
func (p *process) lose(machine int) {
	for number, link := range p.ties.Links {
		if link.Address == address(machine) {
			p.node.Lost(number)
		}
	}
	p.node.Lost(roster.FirstSeat + machine)
}

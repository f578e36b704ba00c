package replica

import (
	"github.com/tallyhouse/tallyhouse/internal/replication/bounds"
	"github.com/tallyhouse/tallyhouse/internal/replication/clock"
	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// seat is a Node's part in the epoch of its base.
type seat struct {
	// voters may lack its Members in the first epoch, until a follower has heard of them.
	voters roster.Roster
	// id is roster.Nobody for a follower.
	id int
}

func (s seat) votes() bool { return s.id != roster.Nobody }

func (s seat) role() string {
	if s.votes() {
		return "voter"
	}
	return "follower"
}

func (s seat) inLabel() (id, replicas int) { return label.OwnerAt(s.voters, s.id) }

// seatUnder goes by the flags in the first epoch, and then by the process's address.
func (n *Node) seatUnder(r roster.Roster) seat {
	if r.Epoch == 0 {
		return n.Handover.first
	}
	return seat{r, r.Find(n.Self.Address)}
}

// Duties are all the settings that follow from a seat and the bounds. They are the same whether a Node has started
// in that seat or come to it. So a part reads them at each use, and a worker is given them with each task.
type Duties struct {
	// ID and Replicas are the protocol's. A follower learns from lanes of any id, and its own means nothing.
	ID, Replicas int
	bounds.Shares
}

// Lone reports that there is no other replica from which to repair the folder.
func (d Duties) Lone() bool { return d.Replicas == 1 }

func (s seat) duties(b bounds.Bounds) Duties {
	if !s.votes() {
		return Duties{0, paxos.MaxReplicas, b.SharesAmong(paxos.MaxReplicas)}
	}
	return Duties{s.id, len(s.voters.Members), b.SharesAmong(len(s.voters.Members))}
}

// Duties are those of the last seat that a Node has taken, or else zero. Any goroutine may ask.
func (h *Handover) Duties() Duties {
	if d := h.duties.Load(); d != nil {
		return *d
	}
	return Duties{}
}

// assume is the only place in which a Node's settings change with its seat.
func (s *Settings) assume(d Duties) {
	s.Protocol.ID, s.Protocol.Replicas, s.Protocol.LaneBytes, s.Bounds.Shares = d.ID, d.Replicas, d.LaneBytes, d.Shares
	s.Handover.duties.Store(&d)
}

// take sets all that follows from a seat, but for the parts that a blank Node lacks. It returns the Lag on the disk.
func (n *Node) take(s seat) (saved clock.Lag) {
	n.seat, n.role, n.healer = s, voter{n}, n.healer.carriedOver(n.seat.voters, s.voters)
	if !s.votes() {
		n.role = newFollower(n)
	}
	n.assume(s.duties(n.Bounds))
	n.Handover.learn(s.voters)
	n.scout.watch.Enter(s.voters.Epoch)
	n.scout.heardAt, n.untied = n.now, true
	n.relays = relays{}
	return n.beacons.Among(n.Protocol.ID, n.Protocol.Replicas)
}

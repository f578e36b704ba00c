package shared

import (
	"github.com/tallyhouse/tallyhouse/internal/replication/bounds"
	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// NamesDisk reports that a place among the voters is this very folder's, and not one that it has only by its address.
func (s *State) NamesDisk(next Membership) bool {
	return next.Votes() && next.Voters.Epoch != 0 && next.Voters.Members[next.ID].Has(s.Protocol.Disk)
}

// NamesProcess reports that it was also given to the Node that drew a certain number on this folder.
func (s *State) NamesProcess(next Membership, process uint64) bool {
	return s.NamesDisk(next) && process != 0 && next.Voters.Members[next.ID].Process == process
}

// Membership is a Node's part in the epoch of its base.
type Membership struct {
	// Voters may lack its Members in the first epoch, until a follower has heard of them.
	Voters roster.Roster
	// ID is roster.Nobody for a follower.
	ID int
}

func (s Membership) Votes() bool { return s.ID != roster.Nobody }

func (s Membership) Role() string {
	if s.Votes() {
		return "voter"
	}
	return "follower"
}

func (s Membership) InLabel() (id, replicas int) { return label.OwnerAt(s.Voters, s.ID) }

// MembershipUnder goes by the flags in the first epoch, and then by the process's address.
func (s *State) MembershipUnder(r roster.Roster) Membership {
	if r.Epoch == 0 {
		return s.Handover.First
	}
	return Membership{r, r.Find(s.Self.Address)}
}

// Duties are all the settings that follow from a Membership and the bounds. They are the same whether a Node has started
// with it or come to it. So a part reads them at each use, and a worker is given them with each task.
type Duties struct {
	// ID and Replicas are the protocol's. A follower learns from lanes of any id, and its own means nothing.
	ID, Replicas int
	bounds.Shares
}

// Lone reports that there is no other replica from which to repair the folder.
func (d Duties) Lone() bool { return d.Replicas == 1 }

func (s Membership) Duties(b bounds.Bounds) Duties {
	if !s.Votes() {
		return Duties{0, paxos.MaxReplicas, b.SharesAmong(paxos.MaxReplicas)}
	}
	return Duties{s.ID, len(s.Voters.Members), b.SharesAmong(len(s.Voters.Members))}
}

// Duties are those of the last Membership that a Node has taken, or else zero. Any goroutine may ask.
func (h *Handover) Duties() Duties {
	if d := h.duties.Load(); d != nil {
		return *d
	}
	return Duties{}
}

// Assume is the only place in which a Node's settings change with its Membership.
func (s *Settings) Assume(d Duties) {
	s.Protocol.ID, s.Protocol.Replicas, s.Protocol.LaneBytes, s.Bounds.Shares = d.ID, d.Replicas, d.LaneBytes, d.Shares
	s.Handover.duties.Store(&d)
}

// A process's number has two halves. The upper is shared by all that have run on a folder while its marker was kept without a gap.
const ProcessBits = 32

// NamesCandidacy reports that a place among the voters was given to one of the processes that have kept a marker.
func (s *State) NamesCandidacy(next Membership, candidacy uint64) bool {
	return s.NamesDisk(next) && candidacy>>ProcessBits != 0 && next.Voters.Members[next.ID].Process>>ProcessBits == candidacy>>ProcessBits
}

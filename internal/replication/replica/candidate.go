package replica

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// This file answers a muster (muster.go).

// invitation asks a process whether it could vote in a plan. Until all have answered once, that has only their addresses.
type invitation struct{ plan roster.Roster }

// candidacy is the answer.
type candidacy struct {
	roster.Member
	notReady health.Reason
	// barred means that its certificate is a follower's.
	barred bool
	// key is that of the plan for which it has opened links, and unreached are the voters there to whom it has none yet.
	key       uint64
	unreached rejoin.Set
}

func (m *candidacy) write(w *wire.Writer) {
	m.Member.Write(w)
	w.Bytes([]byte(m.notReady))
	w.Bool(m.barred)
	w.Fixed(m.key)
	m.unreached.Write(w)
}

func readCandidacy(r *wire.Reader) *candidacy {
	return &candidacy{roster.ReadMember(r), health.Reason(roster.ReadWord(r)), r.Bool(), r.Fixed(), rejoin.ReadSet(r)}
}

// candidate is the plan for which a Node is getting ready. It promises nothing: only the history says which is chosen.
type candidate struct {
	plan roster.Roster
	// The last invitation to it came on the link from, at invitedAt.
	from      int
	invitedAt time.Duration
	// sharedAt is the last position of its lane that was filled by the old voters' parts of the room.
	sharedAt uint64
	// early has the frames of those who have passed the Stop before this Node.
	early      []postedFrame
	earlyBytes int
}

func (n *Node) hearInvitation(from int, m *invitation) {
	if answer := n.consider(from, m.plan); answer != nil {
		w := n.sender.begin(kindCandidacy)
		answer.write(&w)
		n.env.Send(from, w, false)
	}
}

// consider returns nil if a plan has no place for this Node. It may keep that all the same, so that its clients hear of it.
func (n *Node) consider(from int, plan roster.Roster) *candidacy {
	if n.standing == blank || plan.Epoch != n.seat.voters.Epoch+1 {
		return nil
	}
	c := &n.candidate
	// Of two plans, all prefer the same.
	preferred := from == c.from || plan.Key() >= c.plan.Key() || n.now-c.invitedAt > n.Protocol.Timeouts.DeadWhenNoisy()
	if plan.Members[plan.Leader].Process != 0 && preferred {
		c.from, c.invitedAt = from, n.now
		n.prepareFor(plan)
	}
	if plan.Find(n.Self.Address) == roster.Nobody && !n.mayBeMisnamedIn(plan) {
		return nil
	}
	if n.process == 0 {
		n.process = n.log.drawProcess()
	}
	if !n.seat.votes() {
		n.log.markCandidacy(n.process)
	}
	answer := &candidacy{
		Member:   roster.Member{Contact: n.Self, Disk: n.Protocol.Disk, Process: n.process, Was: n.seat.id},
		notReady: n.whyNoCandidate(), barred: !n.mayVote(), key: c.plan.Key(),
	}
	for id, m := range c.plan.Members {
		answer.unreached.Put(id, m.Process != 0 && id != n.plannedID() && !n.env.Linked(roster.FirstPlanned+id))
	}
	return answer
}

// mayBeMisnamedIn reports that a plan has an unknown address in this founder's place, or its flag's, which may have no host. Founders
// know each other only by their flags. The answer tells a healer the right address, and counts in no plan that lacks it.
func (n *Node) mayBeMisnamedIn(plan roster.Roster) bool {
	if n.seat.voters.Epoch != 0 || !n.seat.votes() || len(plan.Members) != len(n.seat.voters.Members) {
		return false
	}
	address := plan.Members[n.seat.id].Address
	return address == n.seat.voters.Members[n.seat.id].Address || !slices.Contains(n.knownAddresses(), address)
}

func (n *Node) whyNoCandidate() health.Reason {
	switch reason := n.NotReady(); {
	case reason != health.None:
		return reason
	case n.seat.votes() && n.paxos.Settled() < n.candidate.sharedAt, !n.seat.votes() && !(n.scout.watch.IsClose(n.now) && n.log.candidacyMarked):
		return health.Behind
	}
	return health.None
}

// prepareFor opens a plan's links. A voter that may have more peers leaves them their parts of the room from now on.
func (n *Node) prepareFor(plan roster.Roster) {
	c := &n.candidate
	if plan.Key() == c.plan.Key() {
		return
	}
	n.trace.Print("changed its plan")
	c.plan, c.sharedAt, n.untied = plan, n.path.LastPosition(), true
	n.shareAdmission(max(n.Protocol.Replicas, len(plan.Members)))
	n.tendLinks()
}

// plannedID is roster.Nobody unless the plan names this very process.
func (n *Node) plannedID() int {
	plan := n.candidate.plan
	if id := plan.Find(n.Self.Address); id != roster.Nobody && n.process != 0 && plan.Members[id].Process == n.process && plan.Members[id].Contact == n.Self {
		return id
	}
	return roster.Nobody
}

// forgetOldPlan is a chore.
func (n *Node) forgetOldPlan() {
	if c := &n.candidate; c.plan.Epoch != 0 && n.now-c.invitedAt > 2*timeouts.LateStop {
		n.prepareFor(roster.Roster{})
		c.early, c.earlyBytes = nil, 0
	}
}

// keepEarly saves its sender from repeating a frame, which would hold up the new epoch's first commands.
func (n *Node) keepEarly(from int, f *Frame) {
	if c := &n.candidate; c.earlyBytes < n.Protocol.EarlyBytes {
		c.early, c.earlyBytes = append(c.early, postedFrame{from, f}), c.earlyBytes+f.bytes
	}
}

// hearEarly takes those frames in, once their epoch has come.
func (n *Node) hearEarly() {
	if early := n.candidate.early; len(early) > 0 && early[0].frame.epoch <= n.seat.voters.Epoch {
		n.candidate.early = nil
		for _, f := range early {
			n.Receive(f.from, f.frame)
		}
	}
}

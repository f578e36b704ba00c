package members

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// candidate is the plan for which a Node is getting ready. It promises nothing: only the history says which is chosen.
type candidate struct {
	plan roster.Roster
	// The last invitation to it came on the link from, at invitedAt.
	from      int
	invitedAt time.Duration
	// sharedAt is the last position of its lane that was filled by the old voters' parts of the room.
	sharedAt uint64
	// early has the frames of those who have passed the Stop before this Node.
	early      []frames.Posted
	earlyBytes int
}

func (c *Changer) HearInvitation(from int, m *frames.Invitation) {
	if answer := c.consider(from, m.Plan); answer != nil {
		w := c.sender.Begin(frames.KindCandidacy)
		answer.Write(&w)
		c.shared.Env.Send(from, w, false)
	}
}

// consider returns nil if a plan has no place for this Node. It may keep that all the same, so that its clients hear of it.
func (c *Changer) consider(from int, plan roster.Roster) *frames.Candidacy {
	if c.shared.Standing == shared.Blank || plan.Epoch != c.shared.Membership.Voters.Epoch+1 {
		return nil
	}
	candidate := &c.candidate
	// Of two plans, all prefer the same.
	preferred := from == candidate.from || plan.Key() >= candidate.plan.Key() || c.shared.Now-candidate.invitedAt > c.shared.Protocol.Timeouts.DeadWhenNoisy()
	if plan.Members[plan.Leader].Process != 0 && preferred {
		candidate.from, candidate.invitedAt = from, c.shared.Now
		c.prepareFor(plan)
	}
	if plan.Find(c.shared.Self.Address) == roster.Nobody && !c.mayBeMisnamedIn(plan) {
		return nil
	}
	if c.Process == 0 {
		c.Process = c.local.Log.DrawProcess()
	}
	if !c.shared.Membership.Votes() {
		c.local.Log.MarkCandidacy(c.Process)
	}
	answer := &frames.Candidacy{
		Member:   roster.Member{Contact: c.shared.Self, Disk: c.shared.Protocol.Disk, Process: c.Process, Was: c.shared.Membership.ID},
		NotReady: c.whyNoCandidate(), Barred: !c.shared.MayVote(), Key: candidate.plan.Key(),
	}
	for id, m := range candidate.plan.Members {
		answer.Unreached.Put(id, m.Process != 0 && id != c.PlannedID() && !c.shared.Env.Linked(roster.FirstPlanned+id))
	}
	return answer
}

// mayBeMisnamedIn reports that a plan has an unknown address in this founder's place, or its flag's, which may have no host. Founders
// know each other only by their flags. The answer tells a healer the right address, and counts in no plan that lacks it.
func (c *Changer) mayBeMisnamedIn(plan roster.Roster) bool {
	if c.shared.Membership.Voters.Epoch != 0 || !c.shared.Membership.Votes() || len(plan.Members) != len(c.shared.Membership.Voters.Members) {
		return false
	}
	address := plan.Members[c.shared.Membership.ID].Address
	return address == c.shared.Membership.Voters.Members[c.shared.Membership.ID].Address || !slices.Contains(c.knownAddresses(), address)
}

func (c *Changer) whyNoCandidate() health.Reason {
	switch reason := c.host.NotReady(); {
	case reason != health.None:
		return reason
	case c.shared.Membership.Votes() && c.local.Paxos.Settled() < c.candidate.sharedAt,
		!c.shared.Membership.Votes() && !(c.sources.Watch.IsClose(c.shared.Now) && c.local.Log.CandidacyMarked):
		return health.Behind
	}
	return health.None
}

// prepareFor opens a plan's links. A voter that may have more peers leaves them their parts of the room from now on.
func (c *Changer) prepareFor(plan roster.Roster) {
	candidate := &c.candidate
	if plan.Key() == candidate.plan.Key() {
		return
	}
	c.shared.Trace.Print("changed its plan")
	candidate.plan, candidate.sharedAt = plan, c.host.LastProposed()
	c.host.ShareRoom(max(c.shared.Protocol.Replicas, len(plan.Members)))
	c.host.Relink()
}

// PlannedID is roster.Nobody unless the plan names this very process.
func (c *Changer) PlannedID() int {
	plan := c.candidate.plan
	if id := plan.Find(c.shared.Self.Address); id != roster.Nobody && c.Process != 0 && plan.Members[id].Process == c.Process && plan.Members[id].Contact == c.shared.Self {
		return id
	}
	return roster.Nobody
}

// ForgetOldPlan is a chore.
func (c *Changer) ForgetOldPlan() {
	if candidate := &c.candidate; candidate.plan.Epoch != 0 && c.shared.Now-candidate.invitedAt > 2*timeouts.LateStop {
		c.prepareFor(roster.Roster{})
		candidate.early, candidate.earlyBytes = nil, 0
	}
}

// KeepEarly saves its sender from repeating a frame, which would hold up the new epoch's first commands.
func (c *Changer) KeepEarly(from int, f *frames.Frame) {
	if candidate := &c.candidate; candidate.earlyBytes < c.shared.Protocol.EarlyBytes {
		candidate.early, candidate.earlyBytes = append(candidate.early, frames.Posted{From: from, Frame: f}), candidate.earlyBytes+f.Bytes
	}
}

// HearEarly takes those frames in, once their epoch has come.
func (c *Changer) HearEarly() {
	if early := c.candidate.early; len(early) > 0 && early[0].Frame.Epoch <= c.shared.Membership.Voters.Epoch {
		c.candidate.early = nil
		for _, f := range early {
			c.host.Receive(f.From, f.Frame)
		}
	}
}

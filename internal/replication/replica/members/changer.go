package members

import (
	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/discovery"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/localcopy"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// Host is what a Changer needs of the replica around it.
type Host interface {
	// Refusal returns why every new command is refused now, and NotReady why the replica is not filling its role.
	Refusal() health.Reason
	NotReady() health.Reason
	// LastProposed is the position of the last batch of clients' commands in the replica's lane.
	LastProposed() uint64
	// ShareRoom leaves the replica its part of the room that so many proposers give out.
	ShareRoom(proposers int)
	// Relink opens the links of the Plan, and closes those of the last.
	Relink()
	// Receive takes in a frame that had come before its epoch.
	Receive(from int, f *frames.Frame)
}

// Changer is one Node's part in changes of the voters, whoever has asked for them.
type Changer struct {
	shared  *shared.State
	local   *localcopy.Copy
	beacons *beacon.Exchange
	sender  *frames.Sender
	sources *discovery.Sources
	host    Host

	// Followers are those that report to this Node.
	Followers follow.Roll
	// Process is drawn when it is first invited. A Stop that names it seeds this Node, and no later one.
	Process   uint64
	candidate candidate
	// preparation is the last that it has advanced, if any.
	preparation *Preparation
	healer      healer
}

// NewChanger returns one that knows of no plan.
func NewChanger(state *shared.State, local *localcopy.Copy, beacons *beacon.Exchange, out *frames.Sender, sources *discovery.Sources, host Host) *Changer {
	n := &Changer{shared: state, local: local, beacons: beacons, sender: out, sources: sources, host: host}
	n.Followers.Waits = state.Protocol.Timeouts
	return n
}

// Plan returns the voters for whom the Node is getting ready. It is zero if there are none.
func (c *Changer) Plan() roster.Roster { return c.candidate.plan }

// CarryOver comes just before the Node is among other voters.
func (c *Changer) CarryOver(next roster.Roster) {
	c.healer = c.healer.carriedOver(c.shared.Membership.Voters, next)
}

// ForgetPlans is for another epoch. It keeps the frames that have come early for that.
func (c *Changer) ForgetPlans() {
	c.preparation, c.candidate = nil, candidate{early: c.candidate.early}
}

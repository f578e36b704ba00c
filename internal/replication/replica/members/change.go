package members

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// Change is a request to make the processes at some addresses the voters.
type Change struct {
	preparation Preparation
	// from is the epoch in which it was first advanced, once begun is set.
	from  uint64
	begun bool
	// proposer is the Node that has proposed the Stop, if one has, at that position of its lane.
	proposer *Changer
	position uint64
	// With NeedsApproval, Advance leaves the roster that is ready in planned, and proposes it only once approved is its key.
	NeedsApproval bool
	Planned       roster.Roster
	Approved      uint64
}

// NewChange refuses a list that no cluster could have.
func NewChange(addresses []string) (*Change, error) {
	if err := cmp.Or(roster.CheckAddresses(addresses), roster.CheckSize(len(addresses))); err != nil {
		return nil, fmt.Errorf("%w; %w", err, ErrUnchanged)
	}
	return &Change{preparation: Preparation{Addresses: addresses}}, nil
}

// Advance takes the change further. It returns nil once those voters all serve, and until then why they do not.
func (c *Change) Advance(n *Changer) error {
	if n.shared.Standing == shared.Blank || n.shared.Err != nil || n.sources.IsBehind() {
		return shared.ErrLoading
	}
	voters := n.shared.Membership.Voters
	if !c.begun {
		c.from, c.begun = voters.Epoch, true
	}
	switch {
	case voters.IsOf(c.preparation.Addresses):
		return n.whyNotAllServe()
	case voters.Epoch != c.from:
		c.proposer = nil
		return fmt.Errorf("%w by this request, since another has made them %s", ErrUnchanged, strings.Join(voters.Addresses(), ","))
	case !n.shared.Membership.Votes():
		return propose.ErrFollower
	case n.local.Paxos.Format() != 0 && n.local.Paxos.Format() < follow.LeastFormat:
		return fmt.Errorf("a change of members needs format %d: finish the upgrade with 'tallyhouse activate'; %w", follow.LeastFormat, ErrUnchanged)
	case n.local.Ownership().Splitting():
		return fmt.Errorf("a split is under way, so finish that first; %w", ErrUnchanged)
	case n.local.Ownership().OnTrial() && !c.preparation.heals: // a healing leaves the split most of the voters that it knows
		return fmt.Errorf("a split is under way, so finish that first, or run 'tallyhouse split --undo'; %w", ErrUnchanged)
	case n.local.Ownership() != nil && n.local.Ownership().Provisional:
		return fmt.Errorf("%w; %w", slot.ErrProvisional, ErrUnchanged)
	case voters.Epoch == roster.MaxEpoch:
		return fmt.Errorf("a cluster can change its members only %d times: restore a backup into a new one; %w", roster.MaxEpoch, ErrUnchanged)
	}
	return c.propose(n)
}

var (
	ErrProposed   = errors.New("the change has been proposed, and may yet take effect")
	ErrUnapproved = errors.New("the next voters are ready, and have not been approved")
)

func (c *Change) propose(n *Changer) error {
	if c.proposer == n && n.local.Paxos.Settled() >= c.position {
		n.shared.Trace.Print("had its Stop voided")
		c.proposer = nil
	}
	if c.proposer != nil {
		return ErrProposed
	}
	if !n.local.Barriers.Orderly() {
		return errors.New("this replica is not in touch with a working majority")
	}
	next, obstacle := c.preparation.Advance(n)
	if obstacle != nil {
		return obstacle
	}
	if c.Planned = next; c.NeedsApproval && c.Approved != next.Key() {
		return ErrUnapproved
	}
	if c.position = 0; n.local.Room.ForBatch() {
		c.position = n.local.Paxos.ProposeStop(next, int64(n.beacons.Time.Stamp(n.local.Executor.Summary().Clock)))
	}
	if c.position == 0 {
		return errors.New("this replica's log is full, or another barrier of its own is still on its way")
	}
	n.shared.Trace.Print("proposed a Stop")
	c.proposer = n
	return ErrProposed
}

// InDoubt reports that a Stop has been proposed, and is not known to be void.
func (c *Change) InDoubt() bool { return c.proposer != nil }

func (c *Changer) whyNotAllServe() error {
	voters := c.shared.Membership.Voters
	for id, m := range voters.Members {
		if !c.seesServe(id) {
			return fmt.Errorf("%w, but %s does not serve yet", ErrInForce, m.Address)
		}
	}
	return nil
}

var ErrInForce = errors.New("those are the voters")

// seesServe asks for a base beyond the Stop, since a seeded voter begins by assuming that its peers are there.
func (c *Changer) seesServe(id int) bool {
	voters := c.shared.Membership.Voters
	if !c.shared.Membership.Votes() {
		serves := func(b follow.Bulletin) bool {
			return b.Serving && b.Epoch == voters.Epoch && b.ID == id && b.Base > voters.Since
		}
		return c.sources.Watch.Count(c.shared.Now, serves) > 0
	}
	return c.host.NotReady() == health.None && c.local.Barriers.Orderly() && c.IsAtWork(id) && (id == c.shared.Membership.ID || c.local.Paxos.Peer(id).Base > voters.Since)
}

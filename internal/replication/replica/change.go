package replica

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// Change is a request to make the processes at some addresses the voters.
type Change struct {
	muster muster
	// from is the epoch in which it was first advanced, once begun is set.
	from  uint64
	begun bool
	// proposer is the Node that has proposed the Stop, if one has, at that position of its lane.
	proposer *Node
	position uint64
	// With needsApproval, Advance leaves the roster that is ready in planned, and proposes it only once approved is its key.
	needsApproval bool
	planned       roster.Roster
	approved      uint64
}

// NewChange refuses a list that no cluster could have.
func NewChange(addresses []string) (*Change, error) {
	if err := cmp.Or(roster.CheckAddresses(addresses), roster.CheckSize(len(addresses))); err != nil {
		return nil, fmt.Errorf("%w; %w", err, ErrUnchanged)
	}
	return &Change{muster: muster{addresses: addresses}}, nil
}

// Advance takes the change further. It returns nil once those voters all serve, and until then why they do not.
func (c *Change) Advance(n *Node) error {
	if n.standing == blank || n.err != nil || n.scout.isBehind() {
		return ErrLoading
	}
	voters := n.seat.voters
	if !c.begun {
		c.from, c.begun = voters.Epoch, true
	}
	switch {
	case voters.IsOf(c.muster.addresses):
		return n.whyNotAllServe()
	case voters.Epoch != c.from:
		c.proposer = nil
		return fmt.Errorf("%w by this request, since another has made them %s", ErrUnchanged, strings.Join(voters.Addresses(), ","))
	case !n.seat.votes():
		return propose.ErrFollower
	case n.paxos.Format() != 0 && n.paxos.Format() < follow.LeastFormat:
		return fmt.Errorf("a change of members needs format %d: finish the upgrade with 'tallyhouse activate'; %w", follow.LeastFormat, ErrUnchanged)
	case n.Ownership().Splitting():
		return fmt.Errorf("a split is under way, so finish that first; %w", ErrUnchanged)
	case n.Ownership().OnTrial() && !c.muster.heals: // a healing leaves the split most of the voters that it knows
		return fmt.Errorf("a split is under way, so finish that first, or run 'tallyhouse split --undo'; %w", ErrUnchanged)
	case n.Ownership() != nil && n.Ownership().Provisional:
		return fmt.Errorf("%w; %w", slot.ErrProvisional, ErrUnchanged)
	case voters.Epoch == roster.MaxEpoch:
		return fmt.Errorf("a cluster can change its members only %d times: restore a backup into a new one; %w", roster.MaxEpoch, ErrUnchanged)
	}
	return c.propose(n)
}

var (
	errProposed   = errors.New("the change has been proposed, and may yet take effect")
	errUnapproved = errors.New("the next voters are ready, and have not been approved")
)

func (c *Change) propose(n *Node) error {
	if c.proposer == n && n.paxos.Settled() >= c.position {
		n.trace.Print("had its Stop voided")
		c.proposer = nil
	}
	if c.proposer != nil {
		return errProposed
	}
	if !n.barriers.orderly() {
		return errors.New("this replica is not in touch with a working majority")
	}
	next, obstacle := c.muster.advance(n)
	if obstacle != nil {
		return obstacle
	}
	if c.planned = next; c.needsApproval && c.approved != next.Key() {
		return errUnapproved
	}
	if c.position = 0; n.room.forBatch() {
		c.position = n.paxos.ProposeStop(next, int64(n.beacons.Time.Stamp(n.executor.Summary().Clock)))
	}
	if c.position == 0 {
		return errors.New("this replica's log is full, or another barrier of its own is still on its way")
	}
	n.trace.Print("proposed a Stop")
	c.proposer = n
	return errProposed
}

// InDoubt reports that a Stop has been proposed, and is not known to be void.
func (c *Change) InDoubt() bool { return c.proposer != nil }

func (n *Node) whyNotAllServe() error {
	voters := n.seat.voters
	for id, m := range voters.Members {
		if !n.seesServe(id) {
			return fmt.Errorf("%w, but %s does not serve yet", errInForce, m.Address)
		}
	}
	return nil
}

var errInForce = errors.New("those are the voters")

// seesServe asks for a base beyond the Stop, since a seeded voter begins by assuming that its peers are there.
func (n *Node) seesServe(id int) bool {
	voters := n.seat.voters
	if !n.seat.votes() {
		serves := func(b follow.Bulletin) bool {
			return b.Serving && b.Epoch == voters.Epoch && b.ID == id && b.Base > voters.Since
		}
		return n.scout.watch.Count(n.now, serves) > 0
	}
	return n.Ready() && n.barriers.orderly() && n.isAtWork(id) && (id == n.seat.id || n.paxos.Peer(id).Base > voters.Since)
}

package replica

import (
	"errors"
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// awaitsActivation keeps clients out until the history has left the old formats.
func (n voter) awaitsActivation() health.Reason {
	if n.local.InOldFormat() {
		return health.OldFormat
	}
	return health.None
}

// ErrNotActivatable marks the obstacles to an Activation that waiting will not remove.
var ErrNotActivatable = errors.New("nothing has been changed")

// Activation is an operator's request to put a format in force.
type Activation struct {
	Format format.Number
	// proposer is the Node that has proposed the barrier, if one has, at that position of its lane.
	proposer *Node
	position uint64
}

// Advance proposes the barrier if it may. It returns nil once the format is in force here, and until then why it is not.
func (a *Activation) Advance(n *Node) error {
	running := n.shared.Standing != shared.Blank && n.shared.Err == nil
	if running {
		// A machine that has yet to be given a state is in the newest format, which says nothing of its cluster.
		if inForce := min(n.executor.Summary().Format, n.paxos.Format()); inForce == a.Format {
			return nil
		} else if inForce > a.Format {
			return fmt.Errorf("format %d is in force, and cannot be rolled back; %w", inForce, ErrNotActivatable)
		}
	}
	if running && a.proposer == n && n.paxos.Settled() >= a.position && n.paxos.State().Format < a.Format {
		n.shared.Trace.Print("had a format's barrier overtaken")
		a.proposer = nil
	}
	obstacle := errors.New("this replica is not in touch with a working majority")
	if running && a.proposer != n && n.local.Barriers.Orderly() && n.local.Room.ForBatch() {
		obstacle = a.propose(n)
	}
	if a.proposer != nil {
		return fmt.Errorf("format %d has been proposed, and may yet come into force", a.Format)
	}
	return obstacle
}

// propose goes by the peers' last beacons. One that is rolled back at just this moment stops, by rule 3 of shared/formats.go.
// In an old format nobody is served meanwhile, so one that is away is not waited for.
func (a *Activation) propose(n *Node) (obstacle error) {
	if a.Format < n.shared.Formats.Served {
		return fmt.Errorf("no command is taken in format %d, so activate %d; %w", a.Format, n.shared.Formats.Newest, ErrNotActivatable)
	}
	if n.Ownership().Stage() == slot.StageCeded {
		return fmt.Errorf("%w; %w", slot.ErrUnfinished, ErrNotActivatable)
	}
	for f := range n.members.Followers.All(n.shared.Now) {
		if f.NewestFormat < a.Format {
			return fmt.Errorf("the follower at %s does not have format %d, so upgrade it or stop it first; %w", f.Address, a.Format, ErrNotActivatable)
		}
	}
	for id := range n.shared.Protocol.Replicas {
		newest := n.shared.Formats.Newest
		if id != n.shared.Protocol.ID {
			news := n.beacons.News(id)
			switch away := !news.Voting || !n.paxos.Peer(id).Connected; {
			case away && n.local.InOldFormat():
				continue
			case away:
				return fmt.Errorf("replica %d is not voting, and all must be: start it or replace it first", id)
			}
			newest = news.NewestFormat
		}
		if newest < a.Format {
			return fmt.Errorf("replica %d does not have format %d, so upgrade it first; %w", id, a.Format, ErrNotActivatable)
		}
	}
	position := n.paxos.ProposeFormat(a.Format, int64(n.beacons.Time.Stamp(n.executor.Summary().Clock)))
	if position == 0 {
		return errors.New("another barrier of this replica's is still on its way")
	}
	a.proposer, a.position = n, position
	return nil
}

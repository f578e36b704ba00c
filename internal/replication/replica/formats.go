package replica

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// This file takes a replica from one format to the next. It keeps three rules:
//
//  1. A command is applied under the format that the last barrier before it had in force.
//  2. Nothing of a format reaches the disk before the label says so. An older release
//     therefore refuses a folder by its label alone, and can use any that it does not refuse.
//  3. A replica that learns of a format which its release lacks stops, with its folder still good.

// learnFormat notes that a format has been chosen, and reports whether the Node can go on.
func (l *life) learnFormat(f format.Number) (supported bool) {
	if f > l.Formats.Newest {
		l.trace.Print("lacked the cluster's format")
		l.stop(l.Formats.Check("the cluster", f))
		return false
	}
	// A blank Node stores nothing, and may be hearing another cluster than it will join.
	if l.standing != blank {
		l.Handover.format.Raise(f)
	}
	return true
}

// Format is the newest that the cluster is known to have chosen.
func (s *Settings) Format() format.Number { return s.Handover.format.Get() }

// labelAndDo does any disk work, once the label has the highest format that the work could hold.
func (l *life) labelAndDo(work func() error) error {
	if l.label != nil {
		if err := l.label.Raise(l.Handover.format.Get()); err != nil {
			return err
		}
		if err := l.label.WriteNews(); err != nil {
			return err
		}
	}
	return work()
}

// hearFormat learns from a frame's format, and reports whether its body may be used.
// A replica that lags hears of a format in this way before it reaches the barrier.
func (n *Node) hearFormat(from int, f *Frame) (readable bool) {
	switch {
	case n.Name().Foreign(f.name):
		return f.body != nil
	case f.format < n.Formats.Oldest:
		if !n.toldOfOldPeer {
			n.toldOfOldPeer = true
			n.Log.Error("ignoring a peer", "peer", from, "cause", n.Formats.Check("it", f.format))
		}
		return false
	case !f.name.Complete():
		// A founder's format may be that of a backup which was restored by mistake, so it stops nobody. But a power cut
		// can leave a label with the cluster's format and without its name, and the other founders may need that one.
		if n.standing != blank && f.name == n.Name() && f.body != nil {
			n.Handover.format.Raise(f.format)
		}
		// If that was another founding, this folder must not learn of one whose founders lack its format.
		_, isBeacon := f.body.(*beacon.Beacon)
		return f.format <= n.Format() && (isBeacon || cmp.Or(n.beacons.News(from).NewestFormat, n.Format()) >= n.Format())
	case n.standing != blank && f.name != n.Name() && f.format < n.Format():
		// This founder has its format from another founding, and would spread it to that cluster.
		if !n.toldOfOldPeer {
			n.toldOfOldPeer = true
			n.Log.Error("ignoring a peer whose cluster has an earlier format than this folder; if that lasts, empty the folder to join it", "peer", from)
		}
		return false
	case n.standing != blank && f.name != n.Name():
		return f.body != nil // this founder has yet to find out whether that is its own cluster
	}
	return n.learnFormat(f.format)
}

// enterFormat is for a barrier that changes the format. It reports whether the Node can go on.
func (a *applier) enterFormat(f format.Number) (supported bool) {
	if supported := a.learnFormat(f); !supported {
		return false
	}
	if a.format != 0 && a.standing != replaying {
		a.Log.Info("a new format is in force", "format", f, "base", a.paxos.Base())
	}
	a.format = f
	a.executor.Do(func(m *quota.Machine) { m.SetFormat(f) }, nil)
	return true
}

// inOldFormat reports that the history is in a format in which this release takes no command. A founder's is in none yet.
func (n *Node) inOldFormat() bool {
	return n.standing != blank && n.paxos.Format() != 0 && n.paxos.Format() < n.Formats.Served
}

// awaitsActivation keeps clients out until the history has left the old formats.
func (n voter) awaitsActivation() health.Reason {
	if n.inOldFormat() {
		return health.OldFormat
	}
	return health.None
}

// ErrEarlierRelease ends a replica in an old format. Its peer would take commands, by rules that this release no longer keeps.
var ErrEarlierRelease = errors.New("this release cannot run beside an earlier one below format 9. Either put version 0.3 on this folder, " +
	"upgrade the others to 0.3 and run 'tallyhouse activate 9', or stop every replica, start them all with this release, and activate")

// stopBesideEarlierRelease follows a peer's beacon.
func (n *Node) stopBesideEarlierRelease(peer int, b *beacon.Beacon) (stopped bool) {
	if !n.inOldFormat() || n.Format() >= n.Formats.Served || b.NewestFormat >= format.Ten {
		return false
	}
	n.trace.Print("met an earlier release in an old format")
	n.stop(fmt.Errorf("the cluster is in format %d, and replica %d runs an earlier release: %w", n.Format(), peer, ErrEarlierRelease))
	return true
}

// errNotActivatable marks the obstacles to an Activation that waiting will not remove.
var errNotActivatable = errors.New("nothing has been changed")

// Activation is an operator's request to put a format in force.
type Activation struct {
	Format format.Number
	// proposer is the Node that has proposed the barrier, if one has, at that position of its lane.
	proposer *Node
	position uint64
}

// Advance proposes the barrier if it may. It returns nil once the format is in force here, and until then why it is not.
func (a *Activation) Advance(n *Node) error {
	running := n.standing != blank && n.err == nil
	if running {
		// A machine that has yet to be given a state is in the newest format, which says nothing of its cluster.
		if inForce := min(n.executor.Summary().Format, n.paxos.Format()); inForce == a.Format {
			return nil
		} else if inForce > a.Format {
			return fmt.Errorf("format %d is in force, and cannot be rolled back; %w", inForce, errNotActivatable)
		}
	}
	if running && a.proposer == n && n.paxos.Settled() >= a.position && n.paxos.State().Format < a.Format {
		n.trace.Print("had a format's barrier overtaken")
		a.proposer = nil
	}
	obstacle := errors.New("this replica is not in touch with a working majority")
	if running && a.proposer != n && n.barriers.orderly() && n.room.forBatch() {
		obstacle = a.propose(n)
	}
	if a.proposer != nil {
		return fmt.Errorf("format %d has been proposed, and may yet come into force", a.Format)
	}
	return obstacle
}

// propose goes by the peers' last beacons. One that is rolled back at just this moment stops, by rule 3.
// In an old format nobody is served meanwhile, so one that is away is not waited for.
func (a *Activation) propose(n *Node) (obstacle error) {
	if a.Format < n.Formats.Served {
		return fmt.Errorf("no command is taken in format %d, so activate %d; %w", a.Format, n.Formats.Newest, errNotActivatable)
	}
	if n.Ownership().Stage() == slot.StageCeded {
		return fmt.Errorf("%w; %w", slot.ErrUnfinished, errNotActivatable)
	}
	for f := range n.followers.All(n.now) {
		if f.NewestFormat < a.Format {
			return fmt.Errorf("the follower at %s does not have format %d, so upgrade it or stop it first; %w", f.Address, a.Format, errNotActivatable)
		}
	}
	for id := range n.Protocol.Replicas {
		newest := n.Formats.Newest
		if id != n.Protocol.ID {
			news := n.beacons.News(id)
			switch away := !news.Voting || !n.paxos.Peer(id).Connected; {
			case away && n.inOldFormat():
				continue
			case away:
				return fmt.Errorf("replica %d is not voting, and all must be: start it or replace it first", id)
			}
			newest = news.NewestFormat
		}
		if newest < a.Format {
			return fmt.Errorf("replica %d does not have format %d, so upgrade it first; %w", id, a.Format, errNotActivatable)
		}
	}
	position := n.paxos.ProposeFormat(a.Format, int64(n.beacons.Time.Stamp(n.executor.Summary().Clock)))
	if position == 0 {
		return errors.New("another barrier of this replica's is still on its way")
	}
	a.proposer, a.position = n, position
	return nil
}

package joining

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
)

// HearFormat learns from a frame's format, and reports whether its body may be used.
// A replica that lags hears of a format in this way before it reaches the barrier.
func (c *IdentityCheck) HearFormat(from int, f *frames.Frame) (readable bool) {
	switch {
	case c.shared.Name().Foreign(f.Name):
		return f.Body != nil
	case f.Format < c.shared.Formats.Oldest:
		if !c.toldOfOldPeer {
			c.toldOfOldPeer = true
			c.shared.Log.Error("ignoring a peer", "peer", from, "cause", c.shared.Formats.Check("it", f.Format))
		}
		return false
	case !f.Name.Complete():
		// A founder's format may be that of a backup which was restored by mistake, so it stops nobody. But a power cut
		// can leave a label with the cluster's format and without its name, and the other founders may need that one.
		if c.shared.Standing != shared.Blank && f.Name == c.shared.Name() && f.Body != nil {
			c.shared.Handover.Format.Raise(f.Format)
		}
		// If that was another founding, this folder must not learn of one whose founders lack its format.
		_, isBeacon := f.Body.(*beacon.Beacon)
		return f.Format <= c.shared.Format() && (isBeacon || cmp.Or(c.beacons.News(from).NewestFormat, c.shared.Format()) >= c.shared.Format())
	case c.shared.Standing != shared.Blank && f.Name != c.shared.Name() && f.Format < c.shared.Format():
		// This founder has its format from another founding, and would spread it to that cluster.
		if !c.toldOfOldPeer {
			c.toldOfOldPeer = true
			c.shared.Log.Error("ignoring a peer whose cluster has an earlier format than this folder; if that lasts, empty the folder to join it", "peer", from)
		}
		return false
	case c.shared.Standing != shared.Blank && f.Name != c.shared.Name():
		return f.Body != nil // this founder has yet to find out whether that is its own cluster
	}
	return c.shared.LearnFormat(f.Format)
}

// ErrEarlierRelease ends a replica in an old format. Its peer would take commands, by rules that this release no longer keeps.
var ErrEarlierRelease = errors.New("this release cannot run beside an earlier one below format 10. Either put version 0.4 on this folder, " +
	"upgrade the others to 0.4 and run 'tallyhouse activate 10', or stop every replica, start them all with this release, and activate")

// stopBesideEarlierRelease follows a peer's beacon.
func (c *IdentityCheck) stopBesideEarlierRelease(peer int, b *beacon.Beacon) (stopped bool) {
	if !c.local.InOldFormat() || c.shared.Format() >= c.shared.Formats.Served || b.NewestFormat >= c.shared.Formats.Newest {
		return false
	}
	c.shared.Trace.Print("met an earlier release in an old format")
	c.shared.Stop(fmt.Errorf("the cluster is in format %d, and replica %d runs an earlier release: %w", c.shared.Format(), peer, ErrEarlierRelease))
	return true
}

package submit

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// Presence is who a backend is at one moment. It is published whole and never changed,
// so that nobody pairs one cluster's name with another's slots while a follower becomes a child's voter.
type Presence struct {
	// Cluster is its name, or zero until that is known.
	Cluster uint64
	// Ownership is nil for a follower, and for a cluster that is no group.
	Ownership *slot.Ownership
	// Plans is a hash of a group's plans.
	Plans uint64
	// Original means that a group is known to stem from no restore or promotion, and so has all that was acknowledged.
	Original bool
	// Election is a group's --election-timeout, or zero.
	Election time.Duration
	// Members is an edge's session.Members, as a pong has them. Its clients must connect again when Successions changes.
	Members     string
	Successions int
	// Skews is an edge's session.Skews, as a pong has them.
	Skews string
	// Serves means that it takes that cluster's commands.
	Serves bool
}

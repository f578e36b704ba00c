package replica

import (
	"cmp"

	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
)

// This file is for replicas whose bounds differ. Proposers admit only what the smallest has room
// for. One that has lost its folder may not know how small that is, so each also watches its own keys: see localcopy/outgrown.go.

// assumeRooms is for the time until the peers are heard. One of which nothing is saved is taken to have the usual room.
func (n *Node) assumeRooms(saved label.Rooms, usual price.Footprint) {
	for id := range n.shared.Protocol.Replicas {
		if n.shared.Membership.Votes() {
			n.beacons.Rooms.Assume(id, cmp.Or(saved[id], usual))
		}
	}
}

func (n *Node) followRooms() {
	var known label.Rooms
	for id := range n.shared.Protocol.Replicas {
		known[id] = n.beacons.Rooms.Known(id)
	}
	n.shared.Label.NoteRooms(known)
	n.path.Confine(n.shared.Membership.Voters.Epoch)
}

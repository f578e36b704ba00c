package beacon

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
)

// Rooms is what the peers' bounds leave for keys.
type Rooms struct {
	id int
	// peers is by replica id. The replica's own entry stays empty.
	peers []room
}

type room struct {
	// said is from the peer's last beacon.
	said price.Footprint
	// known is zero until it has been assumed, or seen to vote. It is kept while the peer
	// is away, since that will need room for all that it misses.
	known price.Footprint
}

// hear takes more room from any peer, so that it is there by the time that the peer
// serves. It takes less only from a voter: one whose bounds are too small to join must hinder nobody.
// And its process must be known to be running, since late beacons may be from one that has been replaced.
func (r *Rooms) hear(from int, news *News, running bool) (changed bool) {
	p := &r.peers[from]
	p.said = news.Room
	raised := p.known != (price.Footprint{}) && p.said.AtMost(p.known) == p.known
	lowered := news.Voting && (running || p.known == price.Footprint{})
	changed = (lowered || raised) && p.said != p.known
	if changed {
		p.known = p.said
	}
	return changed
}

// Assume sets a peer's room until its beacons say otherwise.
func (r *Rooms) Assume(peer int, room price.Footprint) {
	if peer != r.id {
		r.peers[peer].known = room
	}
}

// Known returns the room that a peer counts with in Least.
func (r *Rooms) Known(peer int) price.Footprint { return r.peers[peer].known }

// AnyLarger reports whether some peer has room, of either kind, for more than the given one.
func (r *Rooms) AnyLarger(own price.Footprint) bool {
	return slices.ContainsFunc(r.peers, func(p room) bool { return p.said.AtMost(own) != p.said })
}

// Least returns the room for keys that every replica has, given this one's own.
func (r *Rooms) Least(own price.Footprint) price.Footprint {
	least := own
	for _, p := range r.peers {
		if p.known != (price.Footprint{}) {
			least = least.AtMost(p.known)
		}
	}
	return least
}

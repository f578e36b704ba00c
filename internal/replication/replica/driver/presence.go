package driver

import (
	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/offline"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

// Presence does not wait for the loop.
func (s *Server) Presence() *submit.Presence { return s.presence.Load() }

// publishTurn follows each turn of a Node.
func (s *Server) publishTurn(n *replica.Node) {
	reason := n.NotReady()
	s.publishPresence(n, reason == health.None)
	s.publishReadiness(reason)
}

// publishSlots comes in mid turn, since clients must hear of new slots before any reply that follows their barrier.
func (s *Server) publishSlots(n *replica.Node) {
	last := s.Presence()
	s.publishPresence(n, last.Serves && last.Cluster == n.Name().Cluster)
}

// publishPresence keeps a follower's slots to itself, or edges would take it for its parent while they wait for it to be the child.
func (s *Server) publishPresence(n *replica.Node, ready bool) {
	last := s.Presence()
	next := submit.Presence{Cluster: n.Name().Cluster, Serves: ready && n.Shared().Membership.Votes()}
	switch {
	case !n.Shared().Membership.Votes():
	case n.Shared().Standing != shared.Blank:
		next.Ownership = n.Ownership()
	case next.Cluster == last.Cluster: // it is fetching its state again
		next.Ownership = last.Ownership
	}
	if next.Ownership.IsGroup() {
		next.Plans, next.Election = n.Plans(), s.election
		next.Original = last.Original
		if next.Cluster != last.Cluster || next.Ownership != last.Ownership {
			next.Original = offline.IsOriginal(n.Name(), next.Ownership)
		}
	}
	if next != *last {
		s.presence.Store(new(next))
	}
}

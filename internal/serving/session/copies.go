package session

import "slices"

// An edge bears its store's name, which a restore keeps. So it also tells which cluster is each of the
// groups, and a client takes two edges for the same cluster only if they do not differ in that.

// Member is one group of a store: its slot.Ownership's rank, and the name of its cluster.
type Member struct{ Rank, Cluster uint64 }

// mostCopies is how many copies of stores a client remembers.
const mostCopies = 2 * MaxReplicas

// storeCopy is what the edges of one store, or of one copy of it, have told together.
type storeCopy struct {
	// name is the one that the client knows it by. For the first copy that is the one which they all bear.
	borne, name uint64
	clusters    map[uint64]uint64 // by rank
}

func (s *storeCopy) fits(pong Pong) bool {
	return s.borne == pong.Cluster && !slices.ContainsFunc(pong.Members, func(m Member) bool {
		cluster, known := s.clusters[m.Rank]
		return known && cluster != m.Cluster
	})
}

// NameOf returns what to put in place of a pong's Cluster, so that no two copies of a store have one name.
func (c *Client) NameOf(pong Pong) uint64 {
	if len(pong.Members) == 0 {
		return pong.Cluster
	}
	var found *storeCopy
	for _, s := range c.copies {
		if s.fits(pong) && (found == nil || s.name == c.cluster) {
			found = s
		}
	}
	if found == nil {
		found = &storeCopy{pong.Cluster, pong.Cluster, map[uint64]uint64{}}
		if slices.ContainsFunc(c.copies, func(s *storeCopy) bool { return s.borne == pong.Cluster }) {
			found.name = c.random.Uint64() | 1
		}
		c.copies = append(c.copies[max(len(c.copies)+1-mostCopies, 0):], found)
	}
	for _, m := range pong.Members {
		found.clusters[m.Rank] = m.Cluster
	}
	return found.name
}

func (c *Client) isCopyOf(name, borne uint64) bool {
	return slices.ContainsFunc(c.copies, func(s *storeCopy) bool { return s.name == name && s.borne == borne })
}

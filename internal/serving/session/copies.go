package session

import (
	"slices"
	"time"
)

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
func (c *Client) NameOf(now time.Duration, replica int, pong Pong) uint64 {
	return c.cluster.nameOf(now, replica, pong)
}

func (c *cluster) nameOf(now time.Duration, replica int, pong Pong) uint64 {
	if len(pong.Members) == 0 {
		return pong.Cluster
	}
	known := slices.ContainsFunc(c.copies, func(s *storeCopy) bool { return s.fits(pong) })
	if !known && c.links.all[replica].said.Cluster == c.name && c.isCopyOf(c.name, pong.Cluster) {
		c.followRestore(now, replica, pong)
	}
	return c.nameCopy(pong)
}

// followRestore is for an edge in use which tells that a group has been replaced. It keeps its name, and with that the
// votes of the edges that are down, or too old to tell of groups. Those that still tell of the old group get another.
func (c *cluster) followRestore(now time.Duration, replica int, pong Pong) {
	c.leave(now)
	for _, s := range c.copies {
		if s.name == c.name {
			clear(s.clusters)
		}
	}
	c.nameCopy(pong)
	for i := range c.links.all {
		if l := &c.links.all[i]; i != replica && l.up && l.said.Cluster == c.name && len(l.said.Members) > 0 {
			l.said.Cluster = c.nameCopy(Pong{Cluster: pong.Cluster, Members: l.said.Members})
			c.believe(now, l)
		}
	}
	c.choose(now)
}

func (c *cluster) nameCopy(pong Pong) uint64 {
	var found *storeCopy
	for _, s := range c.copies {
		if s.fits(pong) && (found == nil || s.name == c.name) {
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

func (c *cluster) isCopyOf(name, borne uint64) bool {
	return slices.ContainsFunc(c.copies, func(s *storeCopy) bool { return s.name == name && s.borne == borne })
}

// byNameAlone returns the name that the client was given, or zero if that may be a copy's. A store's copies all
// bear it, so half of the addresses must lead to the one that was heard first, and none to another.
func (c *cluster) byNameAlone(given uint64) uint64 {
	if !c.isCopyOf(given, given) {
		return given
	}
	votes := 0
	for i := range c.links.all {
		if name := c.links.all[i].said.Cluster; name == given {
			votes++
		} else if c.isCopyOf(name, given) {
			return 0
		}
	}
	if 2*votes < len(c.links.all) {
		return 0
	}
	return given
}

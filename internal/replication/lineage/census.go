package lineage

import (
	"log/slog"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/quorum"
)

// claim is the name that a peer last gave, and when.
type claim struct {
	name   Name
	voting bool
	at     time.Duration
}

// claims are what has been heard under one peer's id. Two processes may be using it.
type claims struct {
	// kin is the last that may be of this cluster, and foreign the last that cannot.
	kin, foreign claim
	// vacant is the last from a process without a usable folder.
	vacant claim
}

// Census is which names a replica hears at its peers' addresses.
type Census struct {
	own Name
	// claims is by replica id. Each counts for as long as lasts.
	claims []claims
	lasts  time.Duration
	log    *slog.Logger
}

// NewCensus returns a Census that has heard from nobody.
func NewCensus(replicas int, lasts time.Duration, log *slog.Logger) Census {
	return Census{claims: make([]claims, replicas), lasts: lasts, log: log}
}

// Own returns as much as is known of the name of this replica's cluster.
func (s *Census) Own() Name { return s.own }

// SetOwn changes that.
func (s *Census) SetOwn(name Name) { s.own = name }

// Hear notes the name in a beacon, which is all that is taken from one that bears another.
func (s *Census) Hear(now time.Duration, from int, name Name, voting bool) {
	c := &s.claims[from]
	if !s.own.Foreign(name) {
		c.kin = claim{name, voting, now}
		return
	}
	if c.foreign.name != name {
		s.log.Error("refusing a peer that belongs to another cluster", "peer", from, "theirs", name, "ours", s.own)
	}
	c.foreign = claim{name, voting, now}
}

// HearVacancy notes that a peer has no usable folder.
func (s *Census) HearVacancy(now time.Duration, from int) {
	s.claims[from].vacant.at = now
}

// MostBear reports whether a majority of the ids is heard with a name, or waits to be given one. No other
// cluster can then be founded at these addresses.
func (s *Census) MostBear(now time.Duration, name Name) bool {
	return s.mostClaims(func(c *claims) bool { return c.kin.name == name && s.recent(now, c.kin) || s.recent(now, c.vacant) })
}

// AmongForeigners reports whether a majority of the ids is heard only from other clusters.
func (s *Census) AmongForeigners(now time.Duration) bool {
	return s.mostClaims(func(c *claims) bool {
		return s.recent(now, c.foreign) && (!s.recent(now, c.kin) || s.own.Foreign(c.kin.name))
	})
}

// VotingCluster returns the cluster in which a majority of the replicas is voting
// without this one, if there is one and this replica may be of it.
func (s *Census) VotingCluster(now time.Duration) (name Name, ok bool) {
	for id := range s.claims {
		name := s.claims[id].kin.name
		votes := func(c *claims) bool { return c.kin.voting && c.kin.name == name && s.recent(now, c.kin) }
		if name.Complete() && !s.own.Foreign(name) && s.mostClaims(votes) {
			return name, true
		}
	}
	return Name{}, false
}

// HearsOtherThan reports whether some peer that may be of this replica's cluster is not of the one with that name.
func (s *Census) HearsOtherThan(now time.Duration, name Name) bool {
	return slices.ContainsFunc(s.claims, func(c claims) bool { return s.recent(now, c.kin) && name.Foreign(c.kin.name) })
}

// HearsFounded reports whether some peer that may be of this replica's cluster has a complete name.
func (s *Census) HearsFounded(now time.Duration) bool {
	return slices.ContainsFunc(s.claims, func(c claims) bool { return s.recent(now, c.kin) && c.kin.name.Complete() })
}

func (s *Census) recent(now time.Duration, c claim) bool {
	return c.at > 0 && now-c.at < s.lasts
}

func (s *Census) mostClaims(test func(*claims) bool) bool {
	count := 0
	for id := range s.claims {
		if test(&s.claims[id]) {
			count++
		}
	}
	return count >= quorum.Majority(len(s.claims))
}

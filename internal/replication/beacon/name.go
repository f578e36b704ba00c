package beacon

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/quorum"
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
)

// This file decides whose frames a replica believes: only those that bear exactly its own name.
//
// A founder's name is incomplete until it applies the first Join, and by then its peers may
// have stopped believing it. It must not simply take their name, since they may be what is left
// of an older cluster that was founded from the same state. It takes it from a peer that has
// known its id by this disk, from a majority that has never known its id, or else from a majority that is voting.

// Acquaintance is what the sender of a beacon knows of the receiver.
type Acquaintance struct {
	Witness paxos.Witness
	// Reserved is the receiver's last incarnation to have begun.
	Reserved rejoin.Incarnation
	// Trusted means that the sender has forgotten no reservation.
	Trusted bool
}

func (a Acquaintance) write(w *wire.Writer) {
	a.Witness.Write(w)
	w.Uint(uint64(a.Reserved))
	w.Bool(a.Trusted)
}

func readAcquaintance(r *wire.Reader) Acquaintance {
	return Acquaintance{paxos.ReadWitness(r), rejoin.Incarnation(r.Uint()), r.Bool()}
}

// VouchesFor reports that the sender's cluster has known the receiver's id by no other disk.
func (a Acquaintance) VouchesFor(disk uint64) bool {
	return a.Trusted && (a.Reserved == 0 || a.Reserved.OnDisk(disk))
}

// claim is the name that a peer last gave, and when.
type claim struct {
	name   lineage.Name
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

// Name returns as much as is known of the name of this replica's cluster.
func (e *Exchange) Name() lineage.Name { return e.cluster }

// Adopt sets the name of this replica's cluster, and has the peers told at once.
func (e *Exchange) Adopt(name lineage.Name) {
	if name != e.cluster {
		e.cluster = name
		e.Hurry()
	}
}

// HearName notes the name in a beacon, which is all that is taken from one that bears another.
func (e *Exchange) HearName(now time.Duration, from int, name lineage.Name, voting bool) {
	c := &e.claims[from]
	if !e.cluster.Foreign(name) {
		c.kin = claim{name, voting, now}
		return
	}
	if c.foreign.name != name {
		e.cfg.Log.Error("refusing a peer that belongs to another cluster", "peer", from, "theirs", name, "ours", e.cluster)
	}
	c.foreign = claim{name, voting, now}
}

// HearVacancy notes that a peer has no usable folder.
func (e *Exchange) HearVacancy(now time.Duration, from int) {
	e.claims[from].vacant.at = now
	e.clock.HeardOf(from)
}

// MostBear reports whether a majority of the ids is heard with a name, or waits to be given one. No other
// cluster can then be founded at these addresses.
func (e *Exchange) MostBear(now time.Duration, name lineage.Name) bool {
	return e.mostClaims(func(c *claims) bool { return c.kin.name == name && e.recent(now, c.kin) || e.recent(now, c.vacant) })
}

// AmongForeigners reports whether a majority of the ids is heard only from other clusters.
func (e *Exchange) AmongForeigners(now time.Duration) bool {
	return e.mostClaims(func(c *claims) bool {
		return e.recent(now, c.foreign) && (!e.recent(now, c.kin) || e.cluster.Foreign(c.kin.name))
	})
}

// VotingCluster returns the cluster in which a majority of the replicas is voting
// without this one, if there is one and this replica may be of it.
func (e *Exchange) VotingCluster(now time.Duration) (name lineage.Name, ok bool) {
	for id := range e.claims {
		name := e.claims[id].kin.name
		votes := func(c *claims) bool { return c.kin.voting && c.kin.name == name && e.recent(now, c.kin) }
		if name.Complete() && !e.cluster.Foreign(name) && e.mostClaims(votes) {
			return name, true
		}
	}
	return lineage.Name{}, false
}

func (e *Exchange) recent(now time.Duration, c claim) bool {
	return c.at > 0 && now-c.at < e.cfg.Timeouts.DeadWhenNoisy()
}

func (e *Exchange) mostClaims(test func(*claims) bool) bool {
	count := 0
	for id := range e.claims {
		if test(&e.claims[id]) {
			count++
		}
	}
	return count >= quorum.Majority(len(e.claims))
}

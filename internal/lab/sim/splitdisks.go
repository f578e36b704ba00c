package sim

import (
	"maps"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
)

// This file holds a store that is being split to what a cluster promises of its disks: in each group, any minority may be lost or old.

// splitAmidBadDisks is split, with rehearsals (durability.go) meanwhile. Afterwards one disk may go back to before it.
func (s *splits) splitAmidBadDisks(keys []string, child []*machine) {
	victim := pick(s.rehearsals.rand, slices.Concat(s.groups[0], child)...)
	old, groups := victim.disk.Clone(), append(slices.Clone(s.groups), child)
	s.rehearsals.instead = func() { s.rehearseInGroups(groups) }
	s.split(keys, child)
	group := s.groups[0]
	if slices.Contains(child, victim) {
		group = child
	}
	s.await("not every voter is ready", func() bool { return !slices.ContainsFunc(group, func(m *machine) bool { return m.slots() == nil }) })
	if s.err == nil && !s.calm && len(group) > 1 && s.rehearsals.rand.IntN(2) == 0 {
		s.putBackAcrossSplit(victim, old, group)
	}
}

func (s *splits) putBackAcrossSplit(m *machine, old *disktest.Memory, group []*machine) {
	s.reach("put back a disk from before a split")
	for _, other := range s.all {
		other.attended = false
	}
	s.trap = nil
	s.putBack(m, old)
	s.mendAll()
	s.await("the old disk does not take its place", func() bool {
		if m.ready() && !m.process.votes() && m.process.node.Ownership().VersionOrZero() == s.version {
			s.replaceMember(m, group) // it has fetched the parent's state from beyond the split
		}
		return !slices.ContainsFunc(group, func(m *machine) bool { return m.slots() == nil })
	})
}

// rehearseInGroups keeps a bare majority of each group's disks. Every key that some group then owns must read as it should.
// That must be all that any group has served: only a child that has never served may need an operator.
func (s *splits) rehearseInGroups(groups [][]*machine) {
	var kept []*machine
	for _, group := range groups {
		sound := slices.DeleteFunc(slices.Clone(group), func(m *machine) bool { return m.damaged || s.hasMissedFounding(m, group) })
		if len(sound) <= len(group)/2 {
			return
		}
		s.rehearsals.rand.Shuffle(len(sound), func(i, j int) { sound[i], sound[j] = sound[j], sound[i] })
		kept = append(kept, sound[:len(group)/2+1]...)
	}
	s.reached["rehearsed the loss of a minority of each group"]++
	after := s.copyOfStore(kept)
	twins := after.rebootTwinsOf(kept)
	childHasServed := s.hasServed(groups[len(groups)-1])
	for _, key := range slices.Concat(plainKeys, richKeys) {
		after.readFromOwner(key, twins, !childHasServed)
	}
	for _, name := range slices.Sorted(maps.Keys(after.children)) {
		after.children[name].checkUnfinished()
	}
	if after.finish(); after.err != nil {
		s.failf("had only the disks %v survived, then %w", addressesOf(kept), after.err)
	}
}

func (s *splits) hasServed(child []*machine) bool {
	return slices.ContainsFunc(s.groups, func(group []*machine) bool { return group[0] == child[0] }) ||
		slices.ContainsFunc(child, func(m *machine) bool {
			return m.slots() != nil && m.process.learner.eraStart > m.process.learner.bornAt
		})
}

// hasMissedFounding reports a disk that is as good as lost to a child which has begun without it, or has gone on since it was copied.
func (s *splits) hasMissedFounding(m *machine, group []*machine) bool {
	founded := slices.ContainsFunc(s.groups, func(other []*machine) bool { return other[0] == group[0] })
	return (!founded || m.spoiled) && s.hasServed(group) && m.slots() == nil
}

// copyOfStore is copyOfPool, with an oracle for each child.
func (w *world) copyOfStore(copied []*machine) *world {
	after := w.copyOfPool(copied)
	after.name, after.children = w.name, map[uint64]*oracle{}
	for name, child := range w.children {
		o, shared := child.copyFor(after), after.oracle
		o.bornAt, o.submitted, o.appliedAt, o.origins, o.times.batches = child.bornAt, shared.submitted, shared.appliedAt, shared.origins, shared.times.batches
		after.children[name] = o
	}
	return after
}

// readFromOwner asks until one of the machines answers, or else until the key is found frozen for a child, if it may be.
func (w *world) readFromOwner(key string, machines []*machine, mayBeFrozen bool) {
	var r *request
	done := w.runUntil(recoveryLimit, func() bool {
		if r != nil && (r.ran() || r.reply == nil && !r.conn.broken) {
			return r.ran()
		}
		m := pick(w.rand, machines...)
		if !m.ready() || !m.process.votes() {
			return false
		}
		if o := m.slots(); !o.Refuses() || o.Owns(o.OfKey([]byte(key))) {
			r = w.dial(m).send(get(key).args, get(key).command)
		} else if mayBeFrozen && o.Splitting() && o.Leaving().Ranges.Has(o.OfKey([]byte(key))) {
			return true
		}
		return false
	})
	if !done {
		w.failf("nobody serves %s:%s", key, describeSeats(machines))
	}
}

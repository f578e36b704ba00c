package sim

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/route"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// This file requires that an edge's map names a true owner of every slot. The map may be late, but only by news that has not reached the edge.

func (s *storeEdge) checkMap() {
	switch view := s.router.View(); {
	case view.Fault != nil && !s.isStranded():
		s.w.failf("an edge finds that %w", view.Fault)
	case view.Stage == route.Whole && s.ways[0].cluster.Cluster() == 0:
		s.w.failf("an edge takes a cluster that it has not met for a whole store")
	case view.Stage == route.Whole:
		s.ways[0].checkOwns(movableSlots...)
	case view.Map != nil:
		for _, at := range movableSlots {
			if owner, known := view.Map.Owner(at); known {
				s.ways[owner].checkOwns(at)
			}
		}
	}
}

// movableSlots are all that any split here gives away.
var movableSlots = func() (slots []slot.Slot) {
	for _, key := range slices.Concat(plainKeys, []string{richPrefix}) {
		slots = append(slots, new(slot.Store).OfKey([]byte(key)))
	}
	return slots
}()

func (e *edge) checkOwns(slots ...slot.Slot) {
	name := e.cluster.Cluster()
	if o := e.group.Ownership(); o != nil && name != e.w.nameOfGroup(o) {
		e.w.failf("an edge takes cluster %x for the owner of slots %s", name, o.Ranges)
	}
	for _, l := range e.links {
		if l == nil || !l.vouched.IsGroup() || e.w.nameOfGroup(l.vouched) != name {
			continue
		}
		if slices.ContainsFunc(slots, func(at slot.Slot) bool { return !l.vouched.Owns(at) }) {
			e.w.failf("an edge sends slots %v to a group which has told it that it owns %s", slots, l.vouched.Ranges)
		}
	}
}

func (w *world) nameOfGroup(o *slot.Ownership) uint64 {
	if o.Born == 0 {
		return w.name.Cluster
	}
	return slot.ChildName(w.name.Cluster, o.Born)
}

// noteWord returns the pong that a router gets. That of a new child may still have the parent's name, as in release 0.2.
func (e *edge) noteWord(l *edgeLink, pong session.Pong) session.Pong {
	was := l.name
	if l.name, l.vouched = pong.Cluster, nil; e.store.hearsOldReplicas && was == e.w.name.Cluster && e.w.children[pong.Cluster] != nil {
		pong.Cluster = was
	} else if pong.Ready {
		l.vouched = l.slots
	}
	return pong
}

// startBesideASilentSuccessor gives an edge the list of a store whose child has been replaced by its standby, and that never answers.
// The child here then stands for the old one, which has come back.
func (s *splits) startBesideASilentSuccessor() {
	if len(s.groups) == 1 || s.err != nil {
		return
	}
	e := s.newStoreEdgeOf(s.groups[0][0].process.node.Ownership().Name, 0, s.groups[0], nil)
	s.runFor(time.Second)
	if m := e.router.View().Map; m != nil {
		s.reach("started an edge beside a silent successor")
		if slices.ContainsFunc(movableSlots, func(at slot.Slot) bool { owner, _ := m.Owner(at); return owner > 1 }) {
			s.failf("an edge uses a child's first addresses, though a silent group of its list may have taken over")
		}
	}
}

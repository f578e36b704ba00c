package paxos

import (
	"errors"
	"fmt"
	"slices"
)

// Paxos holds only while acceptors remember. This file is for when they have not: it finds
// what peers say that cannot be squared with this replica's own past, before any of it is used.

// ErrForked ends a replica that has been shown another history than its own.
var ErrForked = errors.New("the replicas hold different histories")

// ErrTooOldToCompare ends a replica that the others have seen further on, and whose place in their history they have forgotten.
var ErrTooOldToCompare = fmt.Errorf("%w, or may: this folder is a very old copy, or the others' are copies that ran elsewhere", ErrForked)

// stopIfForked stops this replica if a chosen extension cannot follow its base, and reports whether it has stopped.
func (g *sentry) stopIfForked(e *extension) (stopped bool) {
	if err := g.learner.contradiction(e); err != nil && g.err == nil {
		g.cfg.Trace.Print("met a fork")
		g.err = fmt.Errorf("%w: %v", ErrForked, err)
	}
	return g.err != nil
}

// contradiction says why an extension cannot follow the base, as far as its batches are here to tell.
func (l *learner) contradiction(e *extension) error {
	if !l.base.continuedBy(e) {
		return fmt.Errorf("extension %d follows one of ballot %v, but here the base %d ends in ballot %v", e.index, e.previous, l.base.length, l.base.origin)
	}
	for _, p := range e.parts {
		if l.lanes.closed(p.lane) {
			return fmt.Errorf("extension %d continues lane %v, which is closed here", e.index, p.lane)
		}
		if lane := l.lanes.find(p.lane); lane != nil && !lane.admits(p.picks) {
			return fmt.Errorf("extension %d names commands that are not waiting in lane %v here", e.index, p.lane)
		}
	}
	if s := l.leftOutOfItsEra(e); s != nil {
		return fmt.Errorf("batch %v/%d was applied here before the barrier of extension %d, which leaves it out", s.batch.Lane, s.batch.Position, e.index)
	}
	return nil
}

// admits reports that the picks name no batch that is settled, and no command that a batch lacks.
func (l *lane) admits(picks []pick) bool {
	return !slices.ContainsFunc(picks, func(f pick) bool {
		s := l.slot(f.position)
		return f.position <= l.settled || s != nil && !f.commands.without(firstBits(s.batch.Len())).empty()
	})
}

// leftOutOfItsEra returns a slot with commands that the fast path has applied here, and that
// a barrier in the extension does not cover. It returns nil if there is none.
func (l *learner) leftOutOfItsEra(e *extension) *slot {
	if !slices.ContainsFunc(e.parts, func(p part) bool {
		lane := l.lanes.find(p.lane)
		return lane != nil && lane.holdsBarrier(0, min(p.through, lane.taken()))
	}) {
		return nil
	}
	for s := range l.lanes.slots {
		if early := s.applied.without(s.settled); !early.empty() && !early.without(e.commandsOf(s.batch)).empty() {
			return s
		}
	}
	return nil
}

// commandsOf returns those of a batch's commands that the extension names.
func (e *extension) commandsOf(b *Batch) Bits {
	for _, p := range e.parts {
		if p.lane != b.Lane {
			continue
		}
		if b.Position <= p.through {
			return firstBits(b.Len())
		}
		if i := slices.IndexFunc(p.picks, func(f pick) bool { return f.position == b.Position }); i >= 0 {
			return p.picks[i].commands
		}
	}
	return Bits{}
}

// StopIfLeftOut is for a replica that is about to give up its state for a later one, in which it could see no
// contradiction. It stops if a peer is further on, and yet lacks a batch that is settled here.
func (g *sentry) StopIfLeftOut() (stopped bool) {
	for id := range g.peers.list {
		s := &g.peers.list[id].status
		for _, t := range s.taken {
			if l := g.lanes.find(t.lane); g.err == nil && s.base >= g.base.length && l != nil && l.settled > t.position {
				g.cfg.Trace.Print("met a fork")
				g.err = fmt.Errorf("%w: replica %d is further on, and lacks batch %v/%d", ErrForked, id, l.id, l.settled)
			}
		}
	}
	return g.err != nil
}

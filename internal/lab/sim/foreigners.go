package sim

import (
	"bytes"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
)

// This file brings in replicas of another cluster, and folders that an operator has formatted again.
// Besides checkName, the usual oracles then apply: nothing is learned that this cluster's
// clients did not send, nobody exits, and a majority still answers.

// foreignFrame is one that was sent in another cluster.
type foreignFrame struct {
	from, to int
	at       time.Duration
	data     []byte
	// nameless means that its sender was a founder which had applied no Join.
	nameless bool
}

// recordForeigners founds another cluster of the same size, and returns all that its replicas say
// while they do so, and for a while once they all know each other.
func (w *world) recordForeigners() (recorded []foreignFrame) {
	s := w.shape
	s.loss = 0
	other := newWorld(s, w.rand, nil)
	decoder, acquainted := propose.NewDecoder(keyed.Key{}), false
	other.tap = func(from, to int, data []byte) {
		// A cluster that has never heard of an id cannot be told from that founder's own.
		if nameless := !must(frames.Parse(data, decoder, format.Supported)).Name.Complete(); nameless || acquainted {
			recorded = append(recorded, foreignFrame{from, to, other.now, bytes.Clone(data), nameless})
		}
	}
	other.heal(other.machines)
	other.requireAnswers(other.machines)
	acquainted = other.runUntil(time.Second, other.allKnowEachOther)
	newClients(other)
	other.runFor(100 * ms)
	if other.err != nil {
		w.failf("in another cluster, %w", other.err)
	}
	return recorded
}

// allKnowEachOther reports that every replica serves, and has applied every other's Join.
func (w *world) allKnowEachOther() bool {
	for _, m := range w.machines {
		if !m.ready() || m.damaged || m.process.node.Status().Base != w.machines[0].process.node.Status().Base {
			return false
		}
	}
	return true
}

// intrude has everybody hear one replica of another cluster. Those that serve hear all of its
// replicas: any other would be right to take itself for the one that is out of place.
func (s *storm) intrude(*machine) {
	if s.replicas == 1 {
		return
	}
	if s.foreignFrames == nil {
		s.foreignFrames, s.intruder = s.recordForeigners(), s.rand.IntN(s.replicas)
	}
	s.reach("heard a replica of another cluster")
	start := pick(s.rand, s.foreignFrames...).at
	for _, f := range s.foreignFrames {
		if f.at < start || f.at > start+50*ms {
			continue
		}
		s.after(f.at-start, func() {
			m := s.machines[f.to]
			// Two sets of founders with the same state and the same addresses are one set.
			// And the transport keeps a caller without a name from a replica that has to start.
			if m.process == nil || m.process.paused || f.nameless && (!m.process.node.Name().Complete() || s.strictStart && !m.ready()) {
				return
			}
			if f.from == s.intruder || m.ready() {
				m.inbox(f.from, f.data)()
			}
		})
	}
}

// initAgain replaces a disk as an operator must not: with one that is formatted for a founder.
func (s *storm) initAgain(m *machine) {
	if !s.mayDamage(m) || !s.allKnowEachOther() {
		return
	}
	s.reach("was formatted for a founder again")
	s.formatForFounder(m)
	s.copies[m.id] = nil
	s.startLater(m)
}

func (w *world) formatForFounder(m *machine) {
	m.wipe()
	founder := w.foundMachine(m.id)
	m.disk, m.marker, m.spoiled, m.forgetful = founder.disk, founder.marker, true, true
}

// checkName requires all who have a name to have the same. A folder without its label knows only a part of it.
func (w *world) checkName(id int, name lineage.Name, hasFolder bool) {
	if name.Founding == 0 && !hasFolder { // a saved state without its label tells only the other half
		name.Founding = w.name.Founding
	}
	if !w.name.Complete() {
		w.name = name
	} else if name.Complete() && name != w.name && (w.children[name.Cluster] == nil || name.Founding != w.name.Founding) {
		w.failf("replica %d is in cluster %v, and the others in %v", id, name, w.name)
	}
}

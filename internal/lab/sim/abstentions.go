package sim

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
)

const (
	abstentionTrialShare = 0.05
	abstentionStrikes    = 8
)

// tryAbstentions follows a run with another cluster, in which replicas abstain although
// all are alive. A true bare majority has no fast quorum beside it, so a mistake about
// abstentions would do no harm there. It reports as this world.
func (w *world) tryAbstentions() {
	s := randomShape(w.rand)
	s.replicas, s.loss = pick(w.rand, 5, 5, 5, 7), 0
	trial := w.newTrial(s)
	trial.reached, trial.rehearsals = w.reached, newRehearsals(w.rehearsals.rand)
	trial.tracef("a new cluster, whose replicas will abstain by mistake: %+v", trial.shape)
	if trial.abstainInTurn(); trial.err != nil {
		w.failf("in the cluster whose replicas abstained, %w", trial.err)
	}
}

func (w *world) abstainInTurn() {
	clients := newClients(w)
	if w.foundingFormat() < format.Supported.Served { // see RunRecovery
		clients.command = w.timelessCommand
	}
	for range abstentionStrikes {
		w.heal(w.machines)
		w.requireAnswers(w.machines)
		if c := w.coordinator(); c != nil {
			// Each strike is a storm of its own, so that no fault lingers after the healing.
			s := &storm{world: w, clients: clients, copies: make([]*disktest.Memory, w.replicas)}
			s.abstainUnder(c)
			s.over = true
		}
	}
	clients.stopped = true
	w.healAll()
	w.finish()
}

// abstainUnder makes one strike while c coordinates, at times amid another fault.
func (s *storm) abstainUnder(c *machine) {
	s.checkpoint(c) // to end the last strike's abstentions
	s.runFor(2 * heartbeat)
	s.reached["faults"]++
	troubled := s.chance(0.3)
	if troubled {
		pick(s.rand, (*storm).duel, (*storm).flicker, (*storm).restart, (*storm).forget, (*storm).wipe)(s, s.victim())
	}
	pick(s.rand, (*storm).abstainAfterVoting, (*storm).abstainBeforeVoting)(s, c)
	if troubled {
		s.runFor(s.upTo(200 * ms))
	}
}

// abstainAfterVoting has a command chosen that the coordinator has not got. The votes on
// its rival then say that they abstain.
func (s *storm) abstainAfterVoting(c *machine) {
	proposer := s.anyBut(c)
	s.links[proposer.id][c.id].held = true
	s.collide(proposer)
	s.runDelays(3)
	s.raiseFalseAlarms()
	s.collide(s.anyBut(proposer))
	s.runDelays(6)
}

// abstainBeforeVoting lets the coordinator hear abstentions, and then nothing. The others go on,
// perhaps into the next era, and a command of theirs races one of the coordinator's.
func (s *storm) abstainBeforeVoting(c *machine) {
	s.raiseFalseAlarms()
	s.collide(pick(s.rand, s.machines...))
	s.runDelays(8)
	s.holdAlso(func(_, to int) bool { return to == c.id })
	if s.chance(0.5) {
		s.checkpoint(c)
		s.runDelays(6)
	}
	s.collide(s.anyBut(c))
	s.runDelays(2)
	s.collide(c)
	s.runDelays(6)
}

// raiseFalseAlarms tells most replicas that all but a bare majority have closed their
// connections. They abstain, and learn better from the next frames.
func (s *storm) raiseFalseAlarms() {
	for _, m := range s.machines {
		if p := m.process; p != nil && s.chance(0.8) {
			s.reach("was wrongly told that a bare majority was left")
			side := s.bareMajorityWith(m)
			p.do(func() {
				for id := range s.replicas {
					if !slices.Contains(side, id) {
						p.node.Lost(id)
					}
				}
			})
		}
	}
}

func (s *storm) anyBut(m *machine) *machine {
	return s.machines[(m.id+1+s.rand.IntN(s.replicas-1))%s.replicas]
}

// runDelays runs for up to so many steps of the protocol, and at least half as long.
func (s *storm) runDelays(most int) {
	half := time.Duration(most) * (s.delay + s.jitter/2 + s.diskTime/2 + s.pace) / 2
	s.runFor(half + s.upTo(half))
}

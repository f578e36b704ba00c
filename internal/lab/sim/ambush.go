package sim

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
)

// The faults in this file need timing that luck seldom supplies. Each was added
// because a planted bug (see mutants) had survived without it.

// focusOn strikes with one fault only, each time at a cluster that has recovered.
// Among many faults, one that takes several steps is seldom left to finish.
func (s *storm) focusOn(fault func(*storm, *machine), strikes int) {
	s.copies = make([]*disktest.Memory, s.replicas)
	for range strikes {
		s.reached["faults"]++
		fault(s, pick(s.rand, s.machines...))
		s.runFor(300 * ms)
		s.heal(s.machines)
	}
	s.over = true
}

var intricateFaults = []func(*storm, *machine){(*storm).duel, (*storm).overtake}

// whenever calls act, once, as soon as the condition holds during the storm.
func (s *storm) whenever(condition func() bool, act func()) {
	end := s.now + 600*ms
	var look func()
	look = func() {
		switch {
		case s.over || s.calm || s.now > end:
		case condition():
			act()
		default:
			s.after(max(s.delay, 300*us), look)
		}
	}
	look()
}

// soon does something within a few message delays, if faults may still strike.
func (s *storm) soon(delays int, act func()) {
	s.after(s.upTo(time.Duration(delays)*(s.delay+s.jitter/2+s.diskTime/2)), func() {
		if !s.over && !s.calm {
			act()
		}
	})
}

// turningPoints are the moments at which a replica is between two states.
var turningPoints = []func(*process) any{
	func(p *process) any { return p.node.Status().Coordinator },
	func(p *process) any { return p.node.Status().Coordinator },
	func(p *process) any { return p.node.Status().Incarnation },
	func(p *process) any { return p.node.Status().CheckpointID },
	func(p *process) any { return p.lastReached },
}

// ambush waits for some replica's next turning point, and strikes it there.
func (s *storm) ambush(*machine) {
	watch, before := pick(s.rand, turningPoints...), map[*process]any{}
	var victim *machine
	s.whenever(func() bool {
		for _, m := range s.machines {
			if p := m.process; p != nil {
				was, known := before[p]
				if before[p] = watch(p); known && before[p] != was {
					victim = m
				}
			}
		}
		return victim != nil
	}, func() {
		s.reach("was ambushed")
		s.clients.burst()
		pick(s.rand, (*storm).isolate, (*storm).restart, (*storm).split, (*storm).forget, (*storm).flicker)(s, victim)
	})
}

// duel cuts off one coordinator after another, each in its first moments, so
// that the acceptors are left with tails of many ballots.
func (s *storm) duel(*machine) { s.depose(nil, 6) }

func (s *storm) depose(last *machine, rounds int) {
	var c *machine
	s.whenever(func() bool {
		i := slices.IndexFunc(s.machines, func(m *machine) bool {
			return m != last && m.process != nil && m.process.node.Status().Coordinator
		})
		if i >= 0 {
			c = s.machines[i]
		}
		return c != nil
	}, func() {
		// Either it builds a tail that nobody hears of, or it alone learns
		// that its tail is chosen.
		s.cutAlso(pick(s.rand,
			func(from, _ int) bool { return from == c.id },
			func(from, to int) bool { return from != c.id && to != c.id },
			s.someLinks))
		for range s.rand.IntN(6) {
			s.soon(6, func() { s.collide(pick(s.rand, s.machines...)) })
		}
		s.soon(pick(s.rand, 4, 12), func() {
			if s.eachLink(s.mend); rounds > 0 {
				s.cutAlso(func(from, to int) bool { return from == c.id || to == c.id })
				s.depose(c, rounds-1)
			}
		})
	})
}

func (s *storm) cutAlso(chosen func(from, to int) bool) {
	s.eachLink(func(from, to int) { s.links[from][to].cut = s.links[from][to].cut || chosen(from, to) })
}

func (s *storm) holdAlso(chosen func(from, to int) bool) {
	s.eachLink(func(from, to int) { s.links[from][to].held = s.links[from][to].held || chosen(from, to) })
}

// flicker holds and releases links every few message delays, under commands.
func (s *storm) flicker(*machine) {
	odds, delays := pick(s.rand, 0.2, 0.4, 0.6), pick(s.rand, 2, 6)
	var again func(rounds int)
	again = func(rounds int) {
		s.eachLink(func(from, to int) {
			if l := &s.links[from][to]; rounds > 0 && s.chance(odds) {
				l.held = true
			} else if l.held && !l.cut {
				s.mend(from, to)
			}
		})
		if rounds > 0 {
			s.collide(pick(s.rand, s.machines...))
			s.soon(delays, func() { again(rounds - 1) })
		}
	}
	again(12)
}

// collide sends a write that conflicts with every other that it sends.
func (s *storm) collide(m *machine) {
	command := incrBy(plainKeys[0], int64(len(s.requests)+1))
	if c := s.dial(m); c != nil && !s.clients.crowded(command) {
		c.send(command.args, command.command)
	}
}

// forget lets a replica act for a while on writes that never reach its disk.
func (s *storm) forget(m *machine) {
	m.diskStalledUntil = s.now + 400*ms
	s.clients.burst()
	s.soon(pick(s.rand, 4, 40, 200), func() {
		if s.machines[m.id] == m && s.mayStop() {
			m.crash()
			m.diskStalledUntil = 0
			m.start()
		}
	})
}

func (s *storm) forgetTogether(*machine) {
	for _, m := range s.machines {
		if s.chance(0.6) {
			s.forget(m)
		}
	}
}

// overtake makes a Join overtake a command. The command reaches only one
// replica, which votes on it and is wiped. When that is back, the proposer and
// the coordinator have heard its old vote and none of its new ones.
func (s *storm) overtake(*machine) {
	c := s.coordinator()
	others := slices.DeleteFunc(s.rand.Perm(s.replicas), func(id int) bool { return s.machines[id] == c })
	if c == nil || len(others) < 2 || !s.mayDamage(s.machines[others[0]]) {
		return
	}
	m, proposer := s.machines[others[0]], s.machines[others[1]]
	s.holdAlso(func(from, to int) bool { return from == proposer.id && to != m.id })
	s.collide(proposer)
	s.after(s.pace+s.delay+s.jitter+2*s.diskTime, func() {
		if s.over || s.calm || s.machines[m.id] != m {
			return
		}
		s.holdAlso(func(from, to int) bool { return from == proposer.id || from == m.id && to == proposer.id })
		s.wipe(m)
		m.start()
		s.whenever(func() bool { return m.process != nil && m.process.node.Status().Incarnation > 0 }, func() {
			s.links[m.id][c.id].held = true
			s.whenever(func() bool { return m.process != nil && m.process.node.Status().Role == replica.RoleVoter }, func() {
				s.reach("let a Join overtake a command")
				s.race(proposer, c)
			})
		})
	})
}

// race lets a proposer's held command reach some replicas before a rival and
// the others after, while the coordinator hears their votes one by one.
func (s *storm) race(proposer, c *machine) {
	hop := s.delay + s.jitter
	s.holdAlso(func(_, to int) bool { return to == c.id })
	s.after(hop, func() { s.collide(c) })
	s.eachLink(func(from, to int) {
		if to == c.id {
			s.after(4*hop+s.upTo(2*heartbeat), func() { s.mend(from, to) })
		} else if from == proposer.id {
			s.after(pick(s.rand, 0, 3*hop), func() { s.mend(from, to) })
		}
	})
	s.after(4*hop+3*heartbeat, func() {
		if !s.over {
			s.eachLink(s.mend)
		}
	})
}

// stallSnapshots lets the log run on while a checkpoint or an install cannot end.
func (s *storm) stallSnapshots(m *machine) {
	m.snapshotsStalledUntil = s.now + s.upTo(time.Second)
	s.checkpoint(m)
}

// rollBackUnseen lets a bare majority go on alone, then cuts its power and puts
// one of its disks back a little. Nobody may be left who can tell.
func (s *storm) rollBackUnseen(m *machine) {
	harmed := func(other *machine) bool { return other.damaged }
	if !s.mayDamage(m) || slices.ContainsFunc(s.machines, harmed) {
		return
	}
	side := s.bareMajorityWith(m)
	apart := func(from, to int) bool { return slices.Contains(side, from) != slices.Contains(side, to) }
	s.cutAlso(apart)
	current, old := m.disk, m.disk.Clone()
	s.collide(m)
	s.after(s.upTo(pick(s.rand, 30*ms, 200*ms)), func() {
		if s.over || s.calm || m.disk != current || s.machines[m.id] != m || slices.ContainsFunc(s.machines, harmed) {
			return
		}
		s.reach("was rolled back unseen")
		for _, id := range side {
			s.machines[id].crash()
			s.startLater(s.machines[id])
		}
		old.Crash(s.rand)
		m.disk, m.damaged, m.spoiled, s.copies[m.id] = old, true, true, nil
		if s.eachLink(s.mend); s.chance(0.7) {
			// The others of its side can grant it a name, and cannot vote. Nothing
			// else strikes until the old disk has had time to be tempted.
			s.cutAlso(func(from, to int) bool { return apart(from, to) && from != m.id && to != m.id })
			s.calm = true
			s.after(time.Second, func() { s.calm = false; s.eachLink(s.mend) })
		}
	})
}

// bareMajorityWith includes the coordinator, so that it needs no election to go on.
func (s *storm) bareMajorityWith(m *machine) []int {
	side := []int{m.id}
	candidates := s.rand.Perm(s.replicas)
	if c := s.coordinator(); c != nil {
		candidates = slices.Insert(candidates, 0, c.id)
	}
	for _, id := range candidates {
		if len(side) <= s.replicas/2 && !slices.Contains(side, id) {
			side = append(side, id)
		}
	}
	return side
}

package sim

import (
	"slices"
	"time"
)

// The faults in this file need timing that luck seldom supplies. Each was added
// because a planted bug (see mutants) had survived without it.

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
func (s *storm) duel(*machine) {
	var next func(last *machine, rounds int)
	next = func(last *machine, rounds int) {
		s.whenever(func() bool { c := s.coordinator(); return c != nil && c != last }, func() {
			c := s.coordinator()
			s.clients.burst()
			s.harmLinks("cut", func(from, _ int) bool { return from == c.id && s.chance(0.8) || s.chance(0.15) }, cut)
			if rounds > 1 {
				next(c, rounds-1)
			}
		})
	}
	next(nil, 5)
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

// overtake makes a Join overtake a command. The command reaches only m, which
// votes on it and is wiped. Once m is back, the command and a rival spread in
// a random order.
func (s *storm) overtake(m *machine) {
	proposer := pick(s.rand, s.machines...)
	if proposer == m || !proposer.ready() || !s.mayDamage(m) {
		return
	}
	hold := func(chosen func(from, to int) bool) {
		s.eachLink(func(from, to int) { s.links[from][to].held = s.links[from][to].held || chosen(from, to) })
	}
	hold(func(from, to int) bool { return from == proposer.id && to != m.id })
	s.collide(proposer)
	s.after(s.pace+2*(s.delay+s.jitter)+2*s.diskTime, func() {
		if s.over || s.calm || s.machines[m.id] != m {
			return
		}
		hold(func(from, to int) bool { return from == proposer.id || from == m.id && to == proposer.id })
		s.wipe(m)
		m.start()
		joining := pick(s.rand, m.ready, func() bool { return m.process != nil && m.process.node.Status().Incarnation > 0 })
		s.whenever(joining, func() {
			s.reach("let a Join overtake a command")
			s.soon(4, s.race)
		})
	})
}

// race holds half of the links, sends a command, and releases them one by one.
func (s *storm) race() {
	s.eachLink(func(from, to int) {
		if l := &s.links[from][to]; l.held || s.chance(0.4) {
			l.held = true
			s.soon(pick(s.rand, 2, 20), func() { s.mend(from, to) })
		}
	})
	if ready := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return !m.ready() }); len(ready) > 0 {
		s.collide(pick(s.rand, ready...))
	}
}

// stallSnapshots lets the log run on while a checkpoint or an install cannot end.
func (s *storm) stallSnapshots(m *machine) {
	m.snapshotsStalledUntil = s.now + s.upTo(time.Second)
	s.checkpoint(m)
}

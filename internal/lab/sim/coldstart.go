package sim

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/marker"
)

// This file is about strict starts: the old disks that they are for, what they may cost, and the operator who ends that.

// oldDiskInAColdStart stops a bare majority that has gone on alone, each by a kill or a power cut. One
// comes back with an old disk, beside those that were away and missed what it has forgotten. The others
// are slow to boot.
func (s *storm) oldDiskInAColdStart(m *machine) {
	harmed := func(other *machine) bool { return other.damaged }
	if !s.mayDamage(m) || slices.ContainsFunc(s.machines, harmed) {
		return
	}
	side := s.bareMajorityWith(m)
	s.cutAlso(func(from, to int) bool { return slices.Contains(side, from) != slices.Contains(side, to) })
	current, old := m.disk, m.disk.Clone()
	s.collide(m)
	s.after(s.upTo(pick(s.rand, 30*ms, 200*ms)), func() {
		if s.over || s.calm || m.disk != current || s.machines[m.id] != m || slices.ContainsFunc(s.machines, harmed) {
			return
		}
		s.reach("had an old disk in a cold start")
		for _, other := range s.machines {
			pick(s.rand, other.kill, other.crash)()
		}
		old.Crash(s.rand)
		m.disk, m.damaged, m.spoiled, s.copies[m.id] = old, true, true, nil
		s.temptOldDisks(side, m)
	})
}

// badMinorityInAColdStart is like that, with all but one of the bare majority harmed: each
// disk is put back, or now and then lost. Only the last to boot has what they acknowledged.
func (s *storm) badMinorityInAColdStart(m *machine) {
	harmed := func(other *machine) bool { return other.damaged }
	if !s.mayDamage(m) || slices.ContainsFunc(s.machines, harmed) {
		return
	}
	side, before := s.bareMajorityWith(m), slices.Clone(s.machines)
	s.cutAlso(func(from, to int) bool { return slices.Contains(side, from) != slices.Contains(side, to) })
	var victims []*machine
	var old []*disktest.Memory
	for _, i := range s.rand.Perm(len(side))[1:] {
		victim := s.machines[side[i]]
		victims, old = append(victims, victim), append(old, victim.disk.Clone())
	}
	s.collide(m)
	s.after(s.upTo(pick(s.rand, 30*ms, 200*ms)), func() {
		if s.over || s.calm || !slices.Equal(s.machines, before) || slices.ContainsFunc(s.machines, harmed) {
			return
		}
		s.reach("had a minority of bad disks in a cold start")
		for _, other := range s.machines {
			pick(s.rand, other.kill, other.crash)()
		}
		for i, victim := range victims {
			if victim.wipe(); s.chance(0.8) {
				old[i].Crash(s.rand)
				victim.disk, victim.spoiled = old[i], true
			}
			s.copies[victim.id] = nil
		}
		s.temptOldDisks(side, victims...)
	})
}

// copyThatRanElsewhere is the old disk that matches its marker: a machine is stopped, a copy of its
// disk serves on another for a while, and then the first is started again.
func (s *storm) copyThatRanElsewhere(m *machine) {
	harmed := func(other *machine) bool { return other.damaged }
	if !s.mayDamage(m) || slices.ContainsFunc(s.machines, harmed) {
		return
	}
	m.kill()
	current, old, oldMarker := m.disk, m.disk.Clone(), m.marker
	m.loseMarker()
	m.start()
	s.whenever(m.ready, func() {
		side := s.bareMajorityWith(m)
		s.cutAlso(func(from, to int) bool { return slices.Contains(side, from) != slices.Contains(side, to) })
		s.collide(m)
		s.after(s.upTo(100*ms), func() {
			if s.over || s.calm || m.disk != current || s.machines[m.id] != m || slices.ContainsFunc(s.machines, harmed) {
				return
			}
			s.reach("came back after its copy had run elsewhere")
			for _, other := range s.machines {
				pick(s.rand, other.kill, other.kill, other.crash)()
			}
			m.disk, m.marker, m.damaged, m.spoiled, s.copies[m.id] = old, oldMarker, true, true, nil
			m.original = old
			s.temptOldDisks(side, m)
		})
	})
}

// temptOldDisks starts the machines that are not of the side, and the old ones twice: a second start must not
// clear them of doubt. Nothing else strikes meanwhile, and the judge sees any answer that they give.
func (s *storm) temptOldDisks(side []int, old ...*machine) {
	if s.eachLink(s.mend); s.chance(0.25) {
		s.cutAround(pick(s.rand, s.machines...))
	}
	s.calm = true
	for _, other := range s.machines {
		if slices.Contains(old, other) || !slices.Contains(side, other.id) {
			other.start()
		}
	}
	for _, m := range old {
		s.after(s.upTo(300*ms), func() { m.kill(); m.start() })
	}
	s.after(time.Second, func() {
		s.calm = false
		for _, other := range s.machines {
			s.startLater(other)
		}
	})
}

// cutAround breaks some links, one way or both, but none of the hub's.
func (s *storm) cutAround(hub *machine) {
	share := pick(s.rand, 0.1, 0.4, 1)
	s.eachLink(func(from, to int) {
		if from != hub.id && to != hub.id && s.chance(share) {
			s.links[from][to].cut = true
		}
	})
}

// coldStartAroundAHub stops all machines and breaks links, after a bare majority has gone on alone. One disk
// may be put back, lost or formatted anew. A connected majority must then answer with no operator, if one of it reaches all the others.
func (s *storm) coldStartAroundAHub(hub *machine) {
	victim := s.machines[(hub.id+1+s.rand.IntN(s.replicas-1))%s.replicas]
	side, old := s.bareMajorityWith(victim), victim.disk.Clone()
	s.cutAlso(func(from, to int) bool { return slices.Contains(side, from) != slices.Contains(side, to) })
	s.collide(victim)
	s.runFor(s.upTo(200 * ms))
	for _, m := range s.machines {
		pick(s.rand, m.kill, m.crash, m.crash)()
	}
	if s.chance(0.6) {
		if victim.wipe(); s.chance(0.5) {
			old.Crash(s.rand)
			victim.disk, victim.spoiled = old, true
		} else if s.chance(0.5) {
			s.formatForFounder(victim)
		}
	}
	s.eachLink(s.mend)
	s.cutAround(hub)
	majority := []*machine{hub}
	for _, i := range s.rand.Perm(s.replicas) {
		if m := s.machines[i]; m != hub && m != victim && len(majority) <= s.replicas/2 {
			majority = append(majority, m)
		}
	}
	s.eachLink(func(from, to int) {
		if slices.Contains(majority, s.machines[from]) && slices.Contains(majority, s.machines[to]) {
			s.mend(from, to)
		}
	})
	s.unattended = true
	for _, m := range s.machines {
		s.after(s.upTo(200*ms), m.start)
	}
	s.requireAnswers(majority)
	s.unattended = false
}

// hibernate resumes a machine from a snapshot of this very moment, and its hypervisor says so.
func (s *storm) hibernate(m *machine) {
	if m.process != nil && s.mayStop() {
		s.reach("was resumed where it had stopped")
		m.generation++
	}
}

// loseMarker is what a reboot does besides losing writes.
func (m *machine) loseMarker() { m.marker, m.stopwatch, m.rebooted = marker.Memory{}, nil, true }

// checkDoubt requires that a mere kill costs a replica nothing.
func (p *process) checkDoubt() {
	if p.ties.ID == roster.Nobody {
		return
	}
	switch p.node.NotReady() {
	case health.None:
		p.rebooted = false
	case health.Unverified:
		if !p.rebooted && !p.damaged && !p.spoiled && !p.rivalled {
			p.w.failf("replica %d doubts its disk, and has only been killed", p.id)
		}
	}
}

// needsAnOperator reports the one wait that starting all machines does not end, if this disk may be vouched for.
func (p *process) needsAnOperator() bool {
	if p.w.unattended || p.damaged || !p.node.NoDiskToSpare() || p.node.NotReady() != health.Unverified {
		return false
	}
	voters := p.w.voters()
	if p.w.children != nil {
		voters = p.w.machinesOf(p.ties.Voters)
	}
	harmed := slices.DeleteFunc(slices.Clone(voters), func(m *machine) bool { return !m.damaged })
	return len(harmed) >= len(voters)/2
}

// vouchFor is the operator, who knows these disks to be sound, and speaks only for those that cannot know it.
func (w *world) vouchFor(machines []*machine) {
	left := slices.Clone(machines)
	w.runUntil(recoveryLimit, func() bool {
		left = slices.DeleteFunc(left, (*machine).vouch)
		return len(left) == 0
	})
}

func (m *machine) vouch() (done bool) {
	if m.process == nil {
		return false
	}
	needed, err := m.process.node.Vouch()
	if needed {
		m.process.wake(0)
		m.w.reach("was vouched for")
	}
	return err == nil
}

// rehearseStrictly is a rehearsal in which the survivors must wait for the operator, and need nothing
// else. They must also wait if the others start on empty disks.
func (w *world) rehearseStrictly(survivors []*machine) {
	w.unattended = true
	w.heal(pick(w.rand, survivors, w.machines))
	if w.runUntil(300*ms, func() bool { return slices.ContainsFunc(survivors, (*machine).ready) }) {
		w.failf("a bare majority served after a power cut, and nobody had vouched for it")
	}
	w.vouchFor(survivors)
}

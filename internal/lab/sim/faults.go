package sim

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
)

// storm strikes a world with faults. It keeps within what the promises cover:
// a majority's disks stay intact, only a minority of clocks is wild, and a disk is
// rolled back only while some peer that it must consult knows better, unless
// starts are strict.
type storm struct {
	*world
	clients *clients
	// over stops faults, and the undoing of earlier ones.
	over bool
	// While calm no new fault strikes. rolledBack is the machine that it was
	// for, until that has rejoined.
	calm       bool
	rolledBack *machine
	copies     []*disktest.Memory
	copiedAt   [paxos.MaxReplicas]time.Duration
	wildClock  int
	// foreignFrames are another cluster's, and intruder is the id of its replica that everybody hears.
	foreignFrames []foreignFrame
	intruder      int
}

// faults lists them all. Each run draws its own few, so that some runs do
// nothing but the rare ones.
var faults = []func(*storm, *machine){
	(*storm).cutLinks, (*storm).holdLinks, (*storm).slowLinks, (*storm).isolate, (*storm).split,
	(*storm).pause, (*storm).restart, (*storm).restart, (*storm).failDisk, (*storm).blackOut, (*storm).stallDisk,
	(*storm).wipe, (*storm).replace, (*storm).rival, (*storm).corrupt, (*storm).rollBack,
	(*storm).crashLoop, (*storm).jumpClock, (*storm).raceClock, (*storm).checkpoint,
	(*storm).ambush, (*storm).duel, (*storm).flicker, (*storm).forget, (*storm).forgetTogether,
	(*storm).overtake, (*storm).stallSnapshots, (*storm).stallExecutor, (*storm).flipBit,
	(*storm).intrude, (*storm).initAgain,
}

var unseenRollbacks = []func(*storm, *machine){(*storm).rollBackUnseen, (*storm).oldDiskInAColdStart, (*storm).copyThatRanElsewhere, (*storm).badMinorityInAColdStart}

func (s *storm) rage(d time.Duration) { s.rageWith(faults, d) }

func (s *storm) rageWith(faults []func(*storm, *machine), d time.Duration) {
	var drawn []func(*storm, *machine)
	for range 1 + s.rand.IntN(8) {
		drawn = append(drawn, pick(s.rand, faults...))
	}
	// Only a strict start promises to survive these. They are drawn apart from
	// rollBack, which takes two strikes and would hardly ever get both.
	if s.strictStart && s.chance(0.2) {
		drawn = append(drawn, pick(s.rand, unseenRollbacks...), (*storm).hibernate)
	}
	gap := pick(s.rand, 20*ms, 60*ms, 200*ms)
	s.copies, s.wildClock = make([]*disktest.Memory, s.replicas), s.rand.IntN(s.replicas)
	for end := s.now + d; s.now < end || s.calm; s.runFor(s.upTo(gap)) {
		if s.err != nil {
			return
		}
		// Commands that are in flight when a fault strikes are the ones at risk.
		s.clients.burst()
		s.beforeFault()
		s.runFor(s.upTo(3*s.delay + s.jitter + s.diskTime))
		if !s.calm {
			s.reached["faults"]++
			pick(s.rand, drawn...)(s, s.victim())
		}
	}
	s.over = true
}

// victim favours the coordinator.
func (s *storm) victim() *machine {
	if c := s.coordinator(); c != nil && s.chance(0.3) {
		return c
	}
	return pick(s.rand, s.machines...)
}

func (w *world) coordinator() *machine {
	for _, m := range w.machines {
		if m.process != nil && m.process.node.Status().Coordinator {
			return m
		}
	}
	return nil
}

// later undoes a fault after a short or a long while.
func (s *storm) later(undo func()) {
	s.after(s.upTo(pick(s.rand, 5*ms, 40*ms, 400*ms)), func() {
		if !s.over {
			undo()
		}
	})
}

func (s *storm) harmLinks(name string, chosen func(from, to int) bool, harm func(*link)) {
	var harmed [][2]int
	s.eachLink(func(from, to int) {
		if chosen(from, to) {
			harm(&s.links[from][to])
			harmed = append(harmed, [2]int{from, to})
		}
	})
	s.tracef("%s %v", name, harmed)
	s.later(func() {
		s.tracef("mend %v", harmed)
		for _, l := range harmed {
			s.mend(l[0], l[1])
		}
	})
}

func (s *storm) someLinks(int, int) bool { return s.chance(0.3) }

func cut(l *link) { l.cut = true }

func (s *storm) cutLinks(*machine) { s.harmLinks("cut", s.someLinks, cut) }

func (s *storm) holdLinks(*machine) {
	s.harmLinks("hold", s.someLinks, func(l *link) { l.held = true })
}

func (s *storm) slowLinks(*machine) {
	s.harmLinks("slow", s.someLinks, func(l *link) { l.slow = s.upTo(30 * ms) })
}

// isolate cuts a machine off one way or both.
func (s *storm) isolate(m *machine) {
	ways := 1 + s.rand.IntN(3)
	s.harmLinks("cut", func(from, to int) bool { return ways&1 != 0 && from == m.id || ways&2 != 0 && to == m.id }, cut)
}

func (s *storm) split(*machine) {
	side := s.rand.Uint()
	s.harmLinks("cut", func(from, to int) bool { return side>>from&1 != side>>to&1 }, cut)
}

func (s *storm) pause(m *machine) {
	if p := m.process; p != nil && !p.paused {
		s.tracef("pause %d", m.id)
		p.paused = true
		s.later(p.resume)
	}
}

// mayStop is false while a rolled-back disk relies on what its peers remember.
func (s *storm) mayStop() bool { return s.rolledBack == nil || !s.rolledBack.damaged }

func (s *storm) restart(m *machine) {
	if !s.mayStop() {
		return
	}
	pick(s.rand, m.kill, m.crash, m.crash)()
	s.tellLost(m)
	s.startLater(m)
}

// tellLost lets some peers see the machine's connections close.
func (s *storm) tellLost(m *machine) {
	for _, other := range s.machines {
		if p := other.process; p != nil && other != m && s.chance(0.5) {
			s.after(s.delay+s.upTo(s.jitter), func() { p.do(func() { p.lose(m.id) }) })
		}
	}
}

// startLater also sends commands just as the machine's Join is on its way.
func (s *storm) startLater(m *machine) {
	s.later(func() {
		if s.machines[m.id] == m {
			m.start()
			s.after(s.upTo(2*heartbeat), s.clients.burst)
		}
	})
}

func (s *storm) blackOut(*machine) {
	for _, m := range s.machines {
		if s.chance(0.9) {
			s.restart(m)
		}
	}
}

// crashLoop restarts a machine again and again, each time before it can join.
func (s *storm) crashLoop(m *machine) {
	if s.chance(0.7) {
		return // it is costly to simulate
	}
	gap := 3*s.diskTime + s.upTo(4*s.delay)
	for i := range time.Duration(40) {
		s.after(i*gap, func() {
			if !s.over && !s.calm && s.mayStop() && s.machines[m.id] == m {
				m.kill()
				m.start()
			}
		})
	}
}

// failDisk cuts the power at one of the next disk operations.
func (s *storm) failDisk(m *machine) {
	if s.mayStop() {
		m.disk.FailAfter(1 + s.rand.IntN(30))
	}
}

func (s *storm) stallDisk(m *machine) { m.diskStalledUntil = s.now + s.upTo(200*ms) }

// stallExecutor lets a replica vote and learn while it applies nothing.
func (s *storm) stallExecutor(m *machine) { m.executorStalledUntil = s.now + s.upTo(500*ms) }

// mayDamage keeps a majority's disks intact.
func (s *storm) mayDamage(m *machine) bool {
	damaged := 1
	for _, other := range s.machines {
		if other != m && other.damaged {
			damaged++
		}
	}
	return damaged <= s.replicas/2 && s.mayStop()
}

func (s *storm) wipe(m *machine) {
	if s.mayDamage(m) {
		s.tracef("wipe %d", m.id)
		m.wipe()
		s.copies[m.id] = nil
		s.startLater(m)
	}
}

// replace starts the id on an empty machine while the old one still runs.
func (s *storm) replace(old *machine) {
	if !s.mayDamage(old) || !old.ready() || slices.ContainsFunc(s.zombies, func(z *machine) bool { return z.process != nil }) {
		return
	}
	s.tracef("replace %d", old.id)
	old.zombie, s.zombies = true, []*machine{old}
	m := &machine{w: s.world, id: old.id, disk: disktest.NewMemory(), damaged: true, rivalled: old.rivalled}
	s.machines[m.id], s.copies[m.id] = m, nil
	m.start()
}

// rival replaces a machine, which then starts again beside its replacement.
func (s *storm) rival(old *machine) {
	if s.replace(old); !old.zombie {
		return
	}
	old.rivalled, s.machines[old.id].rivalled = true, true
	old.crash()
	s.later(func() {
		if slices.Contains(s.zombies, old) {
			old.start()
		}
	})
}

func (s *storm) corrupt(m *machine) {
	if s.mayDamage(m) && m.process != nil {
		s.tracef("corrupt %d", m.id)
		m.kill()
		m.disk.Corrupt(s.rand)
		m.damaged, m.spoiled, s.copies[m.id] = true, true, nil
		s.startLater(m)
	}
}

// rollBack copies a disk the first time, and puts the copy back the second.
func (s *storm) rollBack(m *machine) {
	old := s.copies[m.id]
	if old == nil {
		if !m.damaged {
			s.copies[m.id], s.copiedAt[m.id] = m.disk.Clone(), s.now
		}
		return
	}
	if !s.mayDamage(m) || slices.ContainsFunc(s.machines, func(m *machine) bool { return m.damaged || !m.ready() || m.process.paused }) {
		return
	}
	// First let every peer hear how far the disk has really got.
	loss := s.loss
	s.calm, s.loss = true, 0
	s.eachLink(s.mend)
	processes := make([]*process, s.replicas)
	for id, other := range s.machines {
		other.disk.FailAfter(1 << 30)
		processes[id] = other.process
	}
	m.diskStalledUntil = s.now + 400*ms
	// It has voted since the copy, if it has answered a command sent since,
	// unless its log was stalled all along and the others' votes did the work.
	voted := slices.ContainsFunc(s.requests, func(r *request) bool {
		return r.sentAt > s.copiedAt[m.id] && r.ran() && r.conn.direct == m && r.answeredAt < s.now-heartbeat &&
			r.sentAt <= m.loggedUntil
	})
	s.after(300*ms, func() {
		s.calm, s.loss = false, loss
		if slices.ContainsFunc(processes, func(p *process) bool { return p.dead || !p.node.Ready() }) {
			return
		}
		s.tracef("roll back %d", m.id)
		m.crash()
		old.Crash(s.rand)
		m.disk, m.damaged, m.spoiled, m.diskStalledUntil = old, true, true, 0
		s.rolledBack, s.copies[m.id], m.staleUnnoticed = m, nil, voted
		s.startLater(m)
	})
}

func (s *storm) checkpoint(m *machine) {
	if p := m.process; p != nil {
		p.do(func() { p.node.WantCheckpoint() })
	}
}

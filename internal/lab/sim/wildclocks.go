package sim

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const (
	// minorityTrialShare of the seeds end with another cluster, in which a minority's
	// clocks are wrong for long enough that one which races gets far ahead.
	minorityTrialShare = 0.03
	// A clock that races gains one part in racing, as when a time service slews it at full speed.
	racing = 12
)

func (m *machine) gain() time.Duration {
	if m.racesSince == 0 {
		return m.gained
	}
	return m.gained + (m.w.now-m.racesSince)/racing
}

// leeway is what the clocks have shown that could excuse a stamp for being ahead. A slow message cannot.
type leeway struct {
	// subtle is the most that a clock has gained, or has been ahead by so little that it could pass for right.
	subtle time.Duration
	// jumpedAt is when one was first further ahead. Its process approaches that 1% fast.
	jumpedAt time.Duration
	// leapt is how far ahead a stamp has been while the world had a leap. A rehearsal has none, but goes on from that time.
	leapt time.Duration
	// slow means that a calendar has been behind by more than a stamp may be.
	slow bool
	// unkept is for how long since then, up to lookedAt, the replicas that had the time and no slow clock have been no majority.
	unkept, lookedAt time.Duration
}

func (l *leeway) note(m *machine) {
	l.subtle = max(l.subtle, m.gain())
	l.slow = l.slow || m.skew+m.gain() < -timeouts.LateStamp
	l.noteUnkept(m.w)
	if lead := m.skew + m.gain(); lead <= 2*clockTolerance {
		l.subtle = max(l.subtle, lead)
	} else if l.jumpedAt == 0 {
		l.jumpedAt = m.w.now
	}
}

func (l *leeway) noteUnkept(w *world) {
	if w.now-l.lookedAt < ms {
		return
	}
	if l.slow {
		keepers := slices.DeleteFunc(slices.Clone(w.voters()), func(m *machine) bool {
			return m.skew+m.gain() < -timeouts.LateStamp || m.process == nil || m.process.node == nil || !m.process.node.KeepsTime()
		})
		if len(keepers) <= len(w.voters())/2 {
			l.unkept += w.now - l.lookedAt
		}
	}
	l.lookedAt = w.now
}

// allowedLead is how far a stamp may be ahead of what a majority of the clocks have shown.
func (w *world) allowedLead() time.Duration {
	if w.leap != 0 {
		return clockTolerance
	}
	allowed := 5*ms + 2*w.leeway.subtle
	if w.leeway.jumpedAt != 0 {
		allowed += (w.now - w.leeway.jumpedAt) / 100
	}
	return min(allowed, clockTolerance) + w.leeway.leapt
}

// wildMachine draws one of the minority whose clocks may be wrong, if the cluster is large enough to have one.
func (s *storm) wildMachine() *machine {
	if s.replicas < 3 {
		return nil
	}
	return s.machines[(s.wildClock+s.rand.IntN(s.replicas/2))%s.replicas]
}

// jumpClock throws a clock hours out. Of three replicas, two may be all that
// have met, and the earlier of two clocks wins, so there it only jumps forward.
func (s *storm) jumpClock(*machine) {
	if m := s.wildMachine(); m != nil {
		if m.skew = s.upTo(3 * time.Hour); s.replicas >= 5 && s.chance(0.5) {
			m.skew = -m.skew
		}
		s.tracef("set clock %d to %v", m.id, m.skew)
	}
}

func (s *storm) raceClock(*machine) {
	if m := s.wildMachine(); m != nil && m.racesSince == 0 {
		s.tracef("clock %d races", m.id)
		m.racesSince = s.now
	}
}

// giveFirstTime sets clocks right if the cluster has never agreed on a time. Its
// replicas then wait for a majority of clocks that agree, and say so.
func (w *world) giveFirstTime(chosen []*machine) {
	for _, m := range chosen {
		if !w.oracle.timeAgreed && (m.skew+m.gain()).Abs() > 100*ms {
			w.reach("set a clock right for a cluster that had no time yet")
			m.gained, m.racesSince = m.gain(), 0
			m.skew = -m.gained
		}
	}
}

// tryWrongMinority runs such a cluster, and reports as this one.
func (w *world) tryWrongMinority() {
	s := randomShape(w.rand)
	s.replicas, s.strictStart = max(s.replicas, 3), false
	trial := w.newTrial(s)
	trial.reached = w.reached
	trial.tracef("a new cluster, with a minority of wrong clocks: %+v", trial.shape)
	if trial.outliveWrongClocks(); trial.err != nil {
		w.failf("in the cluster with wrong clocks, %w", trial.err)
	}
}

// outliveWrongClocks leaves it to the oracle to hold each stamp to true time.
func (w *world) outliveWrongClocks() {
	w.healAll()
	lasting := command.Op{Kind: command.KindSet, Key: []byte("lasting"), N: 1, TTLMs: 600_000}
	w.insist(w.machines[0], func() spoken { return say(lasting, "PSETEX", "lasting", lasting.TTLMs, lasting.N) })
	clients := newClients(w)
	s := &storm{world: w, clients: clients, copies: make([]*disktest.Memory, w.replicas), wildClock: w.rand.IntN(w.replicas)}
	for range 2 * w.replicas {
		pick(w.rand, s.jumpClock, s.raceClock)(nil)
		pick(w.rand, besideClocks...)(s, s.victim())
		w.runFor(w.upTo(200 * ms))
	}
	s.over, clients.stopped, w.loss = true, true, 0
	w.healAll()
	for range 2 {
		w.leaveBareMajority()
		w.healAll()
	}
	w.insist(w.machines[0], func() spoken { return get("lasting") })
	if r := w.requests[len(w.requests)-1]; w.err == nil && r.reply.String() != `"1"` {
		w.failf("a key with ten minutes to live reads %v", r.reply)
	}
	w.allowForSlowClocks()
	w.finish()
	w.reach("ran a bare majority with wrong clocks in it")
}

// allowForSlowClocks tells the judge how much time the cluster may have lost: that in which any majority needed a slow clock.
func (w *world) allowForSlowClocks() { w.clockError = w.leeway.unkept }

// leaveBareMajority stops or cuts off the others for a long while, and may restart some that are left.
func (w *world) leaveBareMajority() {
	var left []*machine
	for _, id := range w.rand.Perm(w.replicas) {
		switch m := w.machines[id]; {
		case len(left) <= w.replicas/2:
			if left = append(left, m); w.chance(0.3) {
				m.kill()
			}
		case w.chance(0.5):
			m.kill()
		default:
			w.eachLink(func(from, to int) { w.links[from][to].cut = w.links[from][to].cut || from == id || to == id })
		}
	}
	w.heal(left)
	w.runFor(w.upTo(pick(w.rand, time.Second, 25*time.Second)))
	w.requireAnswers(left)
}

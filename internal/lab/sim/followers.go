package sim

import (
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
)

// This file gives a cluster followers. The oracle holds what they learn and save to the voters' history, as it does
// a voter's. Besides, a follower must answer no command, must never say that it is more current than it is, and
// must in the end be ready. The voters must answer and stay within their bounds, whatever becomes of their followers.

// RunFollowers is Run with followers, which half of the faults are aimed at.
func RunFollowers(seed uint64, trace io.Writer) Result {
	rng := rand.New(rand.NewPCG(seed, 0))
	s := randomShape(rng)
	if s.replicas == 1 {
		s.recentTerms = paxos.RecentTerms // each of its restarts is a term and a cold start, and a storm has dozens
	}
	w := newWorld(s, rng, trace)
	return w.run(seed, w.followThroughStorm)
}

// addFollower gives a new machine the next seat of every voter.
func (w *world) addFollower() *machine {
	m := &machine{w: w, id: len(w.links), disk: disktest.NewMemory()}
	for from := range w.links {
		w.links[from] = append(w.links[from], link{})
	}
	w.links, w.followers = append(w.links, make([]link, m.id+1)), append(w.followers, m)
	return m
}

// addressee is the machine that has an id or a seat.
func (w *world) addressee(id int) *machine {
	if id >= w.replicas {
		return w.followers[id-w.replicas]
	}
	return w.machines[id]
}

func (w *world) followThroughStorm() {
	s := &storm{world: w}
	for range 1 + w.rand.IntN(3) {
		w.after(w.upTo(time.Second), w.addFollower().start)
	}
	for _, m := range w.machines {
		m.start()
	}
	w.runUntil(time.Second, w.machines[0].ready)
	w.watchFollowers(nil)
	s.clients = newClients(w)
	s.after(w.upTo(100*ms), s.harassFollowers)
	s.rage(pick(w.rand, 500*ms, 1200*ms, 3*time.Second))
	s.clients.stopped = true
	w.healMajority()
	w.healAll()
	w.healFollowers()
	for _, m := range w.followers {
		m.kill()
	}
	w.finish()
}

// harassFollowers needs no restraint, since no promise rests on a follower.
func (s *storm) harassFollowers() {
	if s.over {
		return
	}
	fault := pick(s.rand, s.pause, s.restartFollower, s.restartFollower, s.failDisk, s.corruptFollower,
		s.cutFollower, s.cutFollower, s.distanceFollower, s.stallFollower, s.askFollower)
	fault(pick(s.rand, s.followers...))
	s.after(s.upTo(pick(s.rand, 50*ms, 500*ms)), s.harassFollowers)
}

func (s *storm) restartFollower(m *machine) {
	pick(s.rand, m.kill, m.crash, m.crash, m.wipe)()
	s.tellLost(m)
	s.after(s.upTo(pick(s.rand, 10*ms, time.Second)), m.start)
}

func (s *storm) corruptFollower(m *machine) {
	if m.ready() {
		m.kill()
		m.disk.Corrupt(s.rand)
		m.spoiled = true
		m.start()
	}
}

// harmFollowersLinks harms most of them, for a short or a long while.
func (s *storm) harmFollowersLinks(m *machine, harm func(*link)) {
	share := pick(s.rand, 0.5, 1)
	for id := range s.replicas {
		for _, l := range []*link{&s.links[id][m.id], &s.links[m.id][id]} {
			if s.chance(share) {
				harm(l)
			}
		}
	}
	s.after(s.upTo(pick(s.rand, 100*ms, 2*time.Second)), func() { s.connectFollower(m) })
}

func (w *world) connectFollower(m *machine) {
	for id := range w.replicas {
		w.mend(id, m.id)
		w.mend(m.id, id)
	}
}

func (s *storm) cutFollower(m *machine) {
	s.harmFollowersLinks(m, pick(s.rand, cut, func(l *link) { l.held = true }))
}

func (s *storm) distanceFollower(m *machine) {
	s.harmFollowersLinks(m, func(l *link) { l.slow = 40 * ms })
}

func (s *storm) stallFollower(m *machine) {
	*pick(s.rand, &m.diskStalledUntil, &m.snapshotsStalledUntil, &m.executorStalledUntil) = s.now + s.upTo(time.Second)
}

func (w *world) askFollower(m *machine) {
	conn, s := w.dial(m), pick(w.rand, get(plainKeys[0]), incrBy(plainKeys[0], int64(len(w.requests)+1)))
	if conn == nil {
		return
	}
	r := conn.send(s.args, s.command)
	w.after(50*ms, func() {
		if w.reach("asked a follower"); r.ran() {
			w.failf("follower %d answered %v", m.id, s.args)
		}
	})
}

// settlement is a base that every serving voter had reached at some time.
type settlement struct {
	at   time.Duration
	base uint64
}

// watchFollowers holds each follower's lag to the truth, from now on.
func (w *world) watchFollowers(past []settlement) {
	var bases []uint64
	for _, m := range w.machines {
		if m.ready() {
			bases = append(bases, m.process.node.Status().Base)
		}
	}
	// A voter that is not serving now may do so later, from a lower base.
	if len(bases) == w.replicas {
		past = append(past, settlement{w.now, slices.Min(bases)})
	}
	for _, m := range w.followers {
		if m.ready() && !m.process.paused {
			w.checkLag(m, past)
		}
	}
	w.after(heartbeat, func() { w.watchFollowers(past) })
}

func (w *world) checkLag(m *machine, past []settlement) {
	status := m.process.node.Status()
	// Its status is as of its last turn.
	currentAt := w.now - time.Duration(status.Following.LagSeconds*float64(time.Second)) - m.process.settings.Protocol.Timeouts.Turn()
	if w.reached["checked a ready follower's lag"]++; w.now-currentAt > time.Second {
		w.failf("follower %d is ready, and %v behind", m.id, w.now-currentAt)
	}
	for _, s := range past {
		if s.at < currentAt && s.base > status.Base {
			w.failf("follower %d has base %d and says that it was current at %v, but every voter had %d at %v", m.id, status.Base, currentAt, s.base, s.at)
		}
	}
}

// healFollowers requires each to become ready, which takes a digest that the voters share, and to get all that has been answered.
func (w *world) healFollowers() {
	var base uint64
	for _, m := range w.machines {
		if m.process != nil {
			base = max(base, m.process.node.Status().Base)
		}
	}
	for _, m := range w.followers {
		w.connectFollower(m)
	}
	w.heal(w.followers)
	for _, m := range w.followers {
		if !w.runUntil(recoveryLimit, func() bool { return m.ready() && m.process.node.Status().Base >= base }) && w.err == nil {
			var s replica.Status
			if m.process != nil {
				s = m.process.node.Status()
			}
			w.failf("follower %d is %q at base %d, checkpoint %d, %+v:%s", m.id, s.NotReady, s.Base, s.CheckpointID, s.CatchUp, w.describe())
		}
		w.askFollower(m)
	}
	w.runFor(60 * ms)
}

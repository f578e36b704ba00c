package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func beatingShape() shape {
	s := plainShape(5)
	s.barrierEvery, s.logBytes = time.Second, 64<<10
	// Peers give up on a disk after twenty of these, and then refuse commands at once.
	s.electionTimeout = 200 * ms
	return s
}

// loadFor sends a read to each machine every gap. Unlike writes that
// time out, reads leave the judge nothing to search.
func (s *story) loadFor(d, gap time.Duration, machines ...*machine) {
	for end := s.now + d; s.now < end && s.err == nil; s.runFor(gap) {
		for _, m := range machines {
			read := get("k")
			s.dial(m).send(read.args, read.command)
		}
	}
}

func (s *story) wantNotReady(reason health.Reason, machines ...*machine) {
	for _, m := range machines {
		if status := m.process.node.Status(); status.NotReady != reason || status.Ready != (reason == health.None) {
			s.failf("replica %d gives the reason %q, want %q:%s", m.id, status.NotReady, reason, s.describe())
		}
	}
}

func TestReplicasThatGetNoWriteThroughSayWhy(t *testing.T) {
	const long = 3 * timeouts.Unready
	for name, c := range map[string]struct {
		fault string
		busy  bool
		// want is nil if it is left to chance whose log fills first.
		want map[health.Reason]string
	}{
		"a majority's disks hang": {"stall log 234 15s", true, map[health.Reason]string{health.DiskStalled: "234"}},
		"with nobody asking":      {"stall log * 15s", false, map[health.Reason]string{health.DiskStalled: "*"}},
		"no checkpoint finishes":  {"stall snapshots * 15s", true, nil},
		"a minority is cut off":   {"partition 012 34", true, map[health.Reason]string{health.None: "012", health.NoMajority: "34"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(beatingShape())
			s.play(t, func() {
				if s.do(c.fault); c.busy {
					s.loadFor(long-time.Second, 20*ms, s.machines...)
				} else {
					s.runFor(long - time.Second)
				}
				for reason, ids := range c.want {
					s.wantNotReady(reason, s.some(ids)...)
				}
				logFull := func(m *machine) bool { return m.process.node.NotReady() == health.LogFull }
				if c.want == nil && !slices.ContainsFunc(s.machines, logFull) {
					s.failf("no replica says that its log is full:%s", s.describe())
				}
				if c.want[health.None] == "" && slices.ContainsFunc(s.machines, (*machine).ready) {
					s.failf("a replica says that it is ready:%s", s.describe())
				}
				// Nobody sends commands to a replica that is not ready.
				s.do("mend * <> *", "wait 1s", "until ready *")
			})
		})
	}
}

func TestReplicasStayReadyThroughWhatPasses(t *testing.T) {
	for name, plot := range map[string]func(*story){
		"idleness":      func(s *story) { s.runFor(3 * timeouts.Unready) },
		"a brief stall": func(s *story) { s.do("stall log * 2s"); s.loadFor(timeouts.Unready, 20*ms, s.machines...) },
		"a command always in flight": func(s *story) {
			s.eachLink(func(from, to int) { s.links[from][to].slow = 10 * ms })
			s.loadFor(timeouts.Unready*3/2, 10*ms, s.machines[1])
		},
		"overload": func(s *story) {
			s.eachLink(func(from, to int) { s.links[from][to].slow = 60 * ms })
			s.loadFor(timeouts.Unready*3/2, ms, s.machines[1])
			if s.machines[1].process.node.Status().CommandsShed == 0 {
				s.failf("the load was no overload")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(beatingShape())
			s.play(t, func() {
				watching := true
				var watch func()
				watch = func() {
					if watching {
						s.wantNotReady(health.None, s.machines...)
						s.after(10*ms, watch)
					}
				}
				watch()
				plot(s)
				watching = false
			})
		})
	}
}

// The coordinator is frozen, and the others would wait an hour before they replaced it.
func TestReplicasWithoutACoordinatorSaySo(t *testing.T) {
	s := newStory(beatingShape())
	s.play(t, func() {
		s.electionTimeout = time.Hour
		for _, id := range []string{"1", "2", "3", "4"} {
			s.do("restart "+id, "until ready "+id)
		}
		s.do("pause 0")
		s.loadFor(3*timeouts.Unready, 20*ms, s.machines[1])
		s.wantNotReady(health.NoCoordinator, s.some("1234")...)
		s.do("resume 0", "until ready *")
	})
}

// When a whole host stands still, each replica wakes to peers that seem long dead.
func TestAReplicasOwnStallCostsItNoMajority(t *testing.T) {
	s := newStory(beatingShape())
	s.play(t, func() {
		s.do("pause *", "wait 1s", "resume 1", "wait 5ms")
		s.wantNotReady(health.None, s.machines[1])
		s.runFor(30 * ms)
		s.wantNotReady(health.NoMajority, s.machines[1])
		s.do("resume 0234", "until ready *")
	})
}

// Its peers' heartbeats are as late as all else that it gets, so it cannot tell from those that it is behind.
func TestAReplicaWhoseMessagesAreEverLaterIsNotReadyWhileItsWritesFail(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	shape := beatingShape()
	shape.realTimeouts, shape.deadline = true, timeouts.DefaultDeadline
	shape.maxDiskBytes, shape.maxMemoryBytes = leastDiskBytes, 4<<30
	w := newWorld(shape, rand.New(rand.NewPCG(1, 0)), nil)
	w.heal(w.machines)
	w.requireAnswers(w.machines)
	far := w.machines[4]
	var probes []*request
	var wasReady []bool
	for w.now < 50*time.Second {
		for from := range far.id {
			w.links[from][far.id].slow = min(w.links[from][far.id].slow+50*ms, 12*time.Second)
		}
		read, write := get("k"), add("k", int64(len(probes)+1))
		w.dial(w.machines[0]).send(read.args, read.command)
		probes = append(probes, w.dial(far).send(write.args, write.command))
		wasReady = append(wasReady, far.ready())
		w.runFor(100 * ms)
	}
	w.runFor(30 * time.Second)
	failing := 0
	for i, probe := range probes {
		failing++
		if probe.ran() || !wasReady[i] {
			failing = 0
		}
		if lasted := time.Duration(failing) * 100 * ms; lasted > timeouts.Unready+2*time.Second {
			t.Fatalf("it was ready for %v in which every write failed, the last with %v", lasted, probe.reply)
		}
	}
	if w.err != nil || probes[len(probes)-1].ran() {
		t.Errorf("its last write got %v, and the run %v", probes[len(probes)-1].reply, w.err)
	}
}

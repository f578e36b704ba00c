package session

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// pingAll has each replica answer one ping after its own delay. They ascend.
func (s *script) pingAll(delays ...time.Duration) {
	s.now += timeouts.LongestPing
	s.Flush(s.now)
	sentAt := s.now
	for replica, delay := range delays {
		s.now = sentAt + delay
		s.Pong(s.now, replica, Pong{Clock: epoch.Add(s.now), Ready: true})
	}
}

// used sends a few packs, answers them, and lists the replicas that got one.
func (s *script) used() (replicas []int) {
	for range 6 {
		s.now += ms
		s.submit(get("k"))
		w := s.takeOne()
		s.reply(w, ok)
		replicas = append(replicas, w.replica)
	}
	slices.Sort(replicas)
	return slices.Compact(replicas)
}

func TestFarReplicasAreUsedOnlyWhenNearOnesCannotBe(t *testing.T) {
	s := newScript(t, Config{Replicas: 3})
	want := func(when string, replicas ...int) {
		t.Helper()
		if got := s.used(); !slices.Equal(got, replicas) {
			t.Errorf("%s, packs went to %v; want %v", when, got, replicas)
		}
	}
	s.pingAll(ms, 2*ms, 3*ms)
	want("in one zone", 0, 1, 2)
	s.pingAll(ms, 2*ms, 20*ms)
	want("after one slow ping", 0, 1, 2)
	for range 3 {
		s.pingAll(ms, 2*ms, 20*ms)
	}
	want("with one replica far away", 0, 1)
	s.LinkDown(s.now, 0)
	s.LinkDown(s.now, 1)
	want("without the near ones", 2)
}

func TestALatePongDoesNotPutTheClockBack(t *testing.T) {
	s := newScript(t, Config{Replicas: 3})
	s.pingAll(ms, ms, ms)
	s.now += timeouts.LongestPing
	s.Flush(s.now)
	answeredAt := s.now
	s.Flush(s.now + timeouts.LongestPing)
	s.now += 3 * time.Second
	s.Pong(s.now, 0, Pong{Clock: epoch.Add(answeredAt), Ready: true})
	s.Pong(s.now, 0, Pong{Clock: epoch.Add(answeredAt + timeouts.LongestPing), Ready: true})
	s.LinkUp(s.now, 2, Pong{Clock: epoch.Add(s.now - time.Second), Ready: true})
	if got := s.Clock(s.now).Sub(epoch); got != s.now {
		t.Errorf("at %v the clock shows %v", s.now, got)
	}
	s.Pong(s.now, 1, Pong{Clock: epoch.Add(-time.Hour), Ready: true})
	if got := s.Clock(s.now).Sub(epoch); got != -time.Hour {
		t.Errorf("the clock shows %v, though no delay explains an hour", got)
	}
}

func TestTheClientsOwnBacklogIsNoPath(t *testing.T) {
	const backlog = 300 * ms
	s := newScript(t, Config{Replicas: 1})
	for range 5 {
		s.submit(add("a"))
		sent := s.takeOne()
		s.now += backlog + ms
		s.HearQueued(0, 0)
		s.HearOwnDelay(backlog)
		s.reply(sent, ok)
		s.wait(time.Second)
	}
	if path := s.queue.Path(); path != ms {
		t.Errorf("the path is taken to be %v", path)
	}
}

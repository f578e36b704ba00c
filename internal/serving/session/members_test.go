package session

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// When all voters are replaced, the old ones refuse a moment before the new ones are ready.
func TestWhatRetiredVotersRefusedGoesToTheFirstNewOneAtOnce(t *testing.T) {
	s := newScript(t, Config{Replicas: 2, Pace: 1})
	s.frozen[0], s.frozen[1] = true, true
	s.Pong(s.now, 1, Pong{Clock: epoch})
	for range 200 {
		s.now++
		s.submit(add("k"))
	}
	refused := s.take()
	for _, w := range refused {
		s.reply(w, failure(command.CodeLoading))
	}
	s.Pong(s.now, 1, Pong{Clock: epoch, Ready: true})
	s.flush()
	if sent := s.take(); len(sent) < len(refused) || s.stats.Retries != 0 {
		t.Errorf("%d of %d were sent, and %d cost a retry", len(sent), len(refused), s.stats.Retries)
	}
}

func TestVotersThatWereNeverReachedDoNotOutvoteTheirOwnCluster(t *testing.T) {
	c := New(Config{Replicas: 7})
	for _, replica := range []int{0, 3, 4, 5} {
		c.Pong(0, replica, Pong{Clock: epoch, Cluster: 7, Ready: replica == 0})
	}
	c.List(func(replica int) bool { return replica < 3 })
	if c.Pong(0, 6, Pong{Clock: epoch, Cluster: 7}); c.Cluster() != 7 {
		t.Error("a retired voter's return has made it leave the cluster")
	}
}

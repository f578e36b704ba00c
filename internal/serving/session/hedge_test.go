package session

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

// burst submits n commands at one moment, so that they leave in one pack.
func (s *script) burst(n int) []wired {
	var commands submit.Pack
	for range n {
		s.lastTag++
		commands = commands.Append(s.lastTag, add("k"))
	}
	s.Submit(s.now, &s.source, commands, submit.Terms{})
	s.flush()
	return s.take()
}

func TestHedgesAndRetriesStayWithinTheBudget(t *testing.T) {
	s := newScript(t, Config{Replicas: 5})
	s.retrier.budget = bucket{most: budgetMost, refillEvery: time.Hour}
	s.burst(205)
	s.wait(100 * ms)
	if s.stats.Hedges != 20 {
		t.Errorf("205 commands earned %d hedges", s.stats.Hedges)
	}
	if s.wait(4 * time.Second); len(s.wire) != 20 {
		t.Errorf("205 commands earned %d copies", len(s.wire))
	}
}

func TestFrozenReplicaLosesEverythingEvenWithNoBudget(t *testing.T) {
	s := newScript(t, Config{Replicas: 2})
	s.retrier.budget = bucket{refillEvery: time.Hour}
	sent := s.burst(10)
	s.reply(sent[0], ok) // which overtakes the other nine
	s.frozen[sent[0].replica] = true
	for range 8 {
		s.submit(get("k"))
		for _, w := range s.take() {
			if !s.frozen[w.replica] {
				s.reply(w, ok)
			}
		}
		s.wait(10 * ms)
		for _, w := range s.take() {
			s.reply(w, ok)
		}
	}
	if !s.Idle() {
		t.Errorf("%d of %d commands are answered", len(s.answers), s.lastTag)
	}
}

package session

import (
	"slices"
	"testing"
	"time"
)

// lagScript answers each copy after a delay.
type lagScript struct {
	*script
	owed []owedReply
}

type owedReply struct {
	wired
	at time.Duration
}

// run sends a command every quarter of a millisecond. It returns how many each replica was the first to get.
func (s *lagScript) run(length time.Duration, delay func(replica int) time.Duration) (firsts [3]int) {
	for end := s.now + length; s.now < end; s.wait(ms / 4) {
		s.submit(add("k"))
		sent := s.take()
		for _, w := range sent {
			s.owed = append(s.owed, owedReply{w, s.now + delay(w.replica)})
		}
		if len(sent) == 1 { // with a probe there are more
			firsts[sent[0].replica]++
		}
		s.owed = slices.DeleteFunc(s.owed, func(o owedReply) bool {
			if o.at <= s.now {
				s.reply(o.wired, ok)
			}
			return o.at <= s.now
		})
	}
	return firsts
}

func TestAReplicaThatLagsGetsOnlyProbesUntilItHasCaughtUp(t *testing.T) {
	s := &lagScript{script: newScript(t, Config{Replicas: 3, MinHedgeDelay: time.Second, Pace: time.Microsecond})}
	even := func(int) time.Duration { return 2 * ms }
	uneven := func(replica int) time.Duration { return []time.Duration{2 * ms, 2 * ms, 6 * ms}[replica] }
	s.run(time.Second, even)
	s.run(20*ms, uneven)
	if firsts := s.run(time.Second, uneven); firsts[2] > 0 || s.stats.Suspicions > 0 {
		t.Errorf("with one 4 ms behind, they got %v, and there were %d suspicions", firsts, s.stats.Suspicions)
	}
	s.run(500*ms, even)
	if firsts := s.run(time.Second, even); 2*firsts[2] < firsts[0] {
		t.Errorf("once it had caught up, they got %v", firsts)
	}
}

func TestWhatDelaysAllReplicasMakesNoneLag(t *testing.T) {
	s := &lagScript{script: newScript(t, Config{Replicas: 3, MinHedgeDelay: time.Second, Pace: time.Microsecond})}
	// Nothing is answered in the first 15 ms of every 50.
	firsts := s.run(time.Second, func(int) time.Duration { return max(2*ms, 15*ms-s.now%(50*ms)) })
	if s.stats.Probes > 0 || 2*slices.Min(firsts[:]) < slices.Max(firsts[:]) {
		t.Errorf("they got %v, and %d probes", firsts, s.stats.Probes)
	}
}

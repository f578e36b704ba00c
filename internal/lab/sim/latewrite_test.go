//go:build !race

package sim

import (
	"testing"
	"time"
)

// seenFor makes a key through a replica whose messages are slow, and returns for how long another's reads can have found it.
func seenFor(t *testing.T, life, slow time.Duration) (seen time.Duration) {
	withLagTrial(t, func(t *lagTrial) {
		t.serve(t.machines)
		m := t.machines[4]
		if m.process.node.Status().Coordinator {
			m = t.machines[3]
		}
		for to := range t.replicas {
			t.links[m.id][to].slow = slow
		}
		t.runFor(2 * time.Second)
		set := psetex("k", life)
		write := t.dial(m).send(set.args, set.command)
		for end, missedAt := t.now+3*time.Second, t.now; t.now < end && t.err == nil; t.runFor(20 * ms) {
			sentAt := t.now
			found := t.replyTo(get("k")).String() != "nil"
			if seen = max(seen, t.now-missedAt); !found {
				missedAt = sentAt
			}
		}
		if !write.ran() {
			t.failf("the write got %v", write.reply)
		}
	})
	return seen
}

func TestAKeyWhoseWriteIsHeldUpLivesItsTime(t *testing.T) {
	const life = 400 * ms
	if seen := seenFor(t, life, 0); seen < life {
		t.Fatalf("even with no delay, the key lived for at most %v", seen)
	}
	for _, slow := range []time.Duration{60 * ms, 450 * ms} {
		if seen := seenFor(t, life, slow); seen < life {
			t.Errorf("held up for %v, a key of %v lived for at most %v", slow, life, seen)
		}
	}
}

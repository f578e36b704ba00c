package session

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// ask submits a command, answers it unless it goes to the slow replica, and
// returns the copies that went there.
func (s *script) ask(slow int) (unanswered []wired) {
	tag := s.submit(add("k"))
	for _, w := range s.take() {
		if w.replica == slow {
			unanswered = append(unanswered, w)
		} else {
			s.reply(w, ok)
		}
	}
	s.wantAnswer(tag, 0)
	s.wait(ms)
	return unanswered
}

func TestNobodyWaitsForAReplicaOnProbation(t *testing.T) {
	for name, mishap := range map[string]func(s *script, first wired){
		"slow": func(s *script, _ wired) { s.reply(s.waitForOne(), ok) },
		"restarted": func(s *script, first wired) {
			s.reply(first, ok)
			s.LinkUp(s.now, first.replica, Pong{Clock: epoch, Ready: true})
		},
		"behind": func(s *script, first wired) {
			s.reply(first, ok)
			s.Pong(s.now, first.replica, Pong{})
			s.Pong(s.now, first.replica, Pong{Clock: epoch, Ready: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, Config{Replicas: 3})
			s.submit(add("k"))
			first := s.takeOne()
			mishap(s, first)

			var spare []wired
			for range 3 * time.Second / ms {
				spare = slices.Concat(spare, s.ask(first.replica))
			}
			if len(spare) < 3 || len(spare) > 15 {
				t.Fatalf("it was tried %d times in three seconds", len(spare))
			}
			s.reply(spare[0], ok)
			if s.links.all[first.replica].health(s.now+time.Second) == Healthy {
				t.Fatal("a late answer ended its probation")
			}

			before := s.links.all[first.replica].sent
			for range 2 * time.Second / ms {
				s.ask(-1)
			}
			if sent := s.links.all[first.replica].sent - before; sent < 300 {
				t.Fatalf("prompt again, it got %d of 2,000 commands", sent)
			}
		})
	}
}

func TestAFrozenReplicasCommandsMoveBeforeAHedgeIsDue(t *testing.T) {
	s := newScript(t, Config{Replicas: 2})
	s.submit(add("k"))
	first := s.takeOne()
	s.frozen[first.replica] = true
	for ; len(s.wire) == 0 && s.now < time.Second; s.wait(ms / 10) {
		s.Pong(s.now, 1-first.replica, Pong{Clock: epoch, Ready: true})
	}
	if s.now >= timeouts.DefaultHedge*3/4 {
		t.Fatalf("they moved after %v", s.now)
	}
}

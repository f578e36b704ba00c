package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func TestACommandWithoutTimeToBidIsToldAtOnce(t *testing.T) {
	t.Parallel()
	s := newSmallSharesIn(t, format.First)
	s.send(0, "large", 20*time.Millisecond, manyKeys("a:", 800))
	if got := s.finish(); got != "large TRYAGAIN" {
		t.Errorf("got %s", got)
	}
}

func TestCommandsOfReplicasThatAreCutOffCannotPassAShare(t *testing.T) {
	t.Parallel()
	longtest.Mark(t)
	propose := map[string]func(*smallShares){
		"a command that has bid": func(s *smallShares) {
			s.send(3, "large", 0, manyKeys("a:large:", 700))
			s.wait(bidSpan - time.Millisecond)
			s.cutOff = []int{3}
		},
		"a fifth at each of two": func(s *smallShares) {
			s.cutOff = []int{3, 4}
			for _, replica := range s.cutOff {
				s.send(replica, "large", 0, manyKeys(fmt.Sprintf("a:large:%d:", replica), 150))
			}
		},
	}
	for name, propose := range propose {
		for away, refusal := range map[time.Duration]string{time.Second: "small TRYAGAIN", 7 * time.Second: "small OOM"} {
			t.Run(fmt.Sprint(name, " ", away), func(t *testing.T) {
				t.Parallel()
				s := newSmallSharesIn(t, format.First)
				propose(s)
				if s.wait(away); s.nodes[3].intake.flights.byPosition[s.nodes[3].intake.flights.newest] == nil {
					t.Fatal("no command is held up")
				}
				if got := s.fill(0); got != refusal {
					t.Errorf("with %d bytes used, the others say %s", s.usedBytes(0), got)
				}
				s.reconnect()
				s.wait(2 * time.Second)
				if got := s.fill(0); got != "small OOM" {
					t.Errorf("afterwards they say %s", got)
				}
				s.wait(10 * time.Millisecond)
				for replica := range s.nodes {
					if used := s.usedBytes(replica); used > 68*kib || used < 63*kib {
						t.Errorf("at replica %d the tenant has %d bytes", replica, used)
					}
				}
			})
		}
	}
}

// The share would be full long before the others could notice the silence.
func TestAShareHoldsInTheFirstMomentOfAFault(t *testing.T) {
	t.Parallel()
	s := newSmallSharesIn(t, format.First)
	s.cutOff = []int{3, 4}
	for _, replica := range s.cutOff {
		s.send(replica, "large", 0, manyKeys(fmt.Sprintf("a:large:%d:", replica), 150))
	}
	for until := s.now + 80*time.Millisecond; s.now < until; s.step() {
		s.send(0, "small", 0, manyKeys(fmt.Sprintf("a:%d:", s.now), 2))
	}
	s.reconnect()
	if s.wait(2 * time.Second); s.usedBytes(0) > 68*kib || strings.Count(strings.Join(s.replies, ","), "large OK") != 2 {
		t.Errorf("the tenant has %d bytes, after %d replies", s.usedBytes(0), len(s.replies))
	}
}

func TestAShareHoldsWhileAReplicaLags(t *testing.T) {
	t.Parallel()
	s := newSmallSharesIn(t, format.First)
	s.lag = 600 * time.Millisecond
	s.wait(2 * time.Second)
	for until := s.now + 500*time.Millisecond; s.now < until; s.step() {
		if s.unanswered < 4 {
			s.send(0, "small", 0, manyKeys(fmt.Sprintf("a:%d:", s.now), 2))
		}
	}
	s.send(4, "large", 5*time.Second, manyKeys("a:large:", 150))
	if s.wait(2 * time.Second); s.usedBytes(0) > 68*kib || !slices.Contains(s.replies, "large OK") {
		t.Errorf("the tenant has %d bytes, after %q", s.usedBytes(0), s.replies[len(s.replies)-3:])
	}
	// The tenant is slowed to what that replica has seen, but gets all of its share.
	for range 5 {
		s.fill(0)
		s.wait(time.Second)
	}
	if refusal := s.fill(0); refusal != "small OOM" || s.usedBytes(0) < 63*kib {
		t.Errorf("in the end it gets %s, with %d bytes", refusal, s.usedBytes(0))
	}
}

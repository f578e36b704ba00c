package paxos

import "testing"

func TestAnUnderstudyIsWaitedForOnlyWhileItLosesGround(t *testing.T) {
	// Each step is what it has applied since the last look, and its backlog then.
	for name, c := range map[string]struct {
		steps   [][2]int64
		awaited bool
	}{
		"it keeps up":              {[][2]int64{{100, 5}, {100, 9}, {100, 10}, {100, 10}}, false},
		"it has had a hiccup":      {[][2]int64{{50, 50}, {50, 100}, {200, 0}, {50, 50}}, false},
		"it falls behind":          {[][2]int64{{50, 50}, {50, 100}, {50, 150}}, true},
		"it is catching up":        {[][2]int64{{110, 900}, {110, 890}, {110, 880}, {110, 870}}, false},
		"it has stopped":           {[][2]int64{{0, 100}, {0, 200}, {0, 300}, {0, 400}}, false},
		"it goes on after a stall": {[][2]int64{{90, 20}, {50, 50}, {0, 150}, {0, 250}, {50, 300}}, false},
		"it gains after a pause":   {[][2]int64{{50, 50}, {20, 130}, {150, 80}}, false},
		"it stops while waited":    {[][2]int64{{50, 50}, {50, 100}, {50, 150}, {0, 150}}, false},
	} {
		s := understudy{reached: 1000, lookedReached: 1000, harmless: 10}
		for _, step := range c.steps {
			s.reached, s.backlog = s.reached+step[0], step[1]
			s.look()
			s.lookedReached, s.lookedBacklog = s.reached, s.backlog
		}
		if s.backlog++; s.isAwaited() != c.awaited {
			t.Errorf("%s: awaited is %v", name, !c.awaited)
		}
	}
}

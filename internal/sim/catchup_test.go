package sim

import "testing"

// A piece of history is large, and a busy donor or a thin link makes it late.
// If late ones were always given up, asking again would never help.
func TestHistoryThatIsAlwaysLateStillArrives(t *testing.T) {
	s := newStory(plainShape(5))
	s.play(t, func() {
		s.do("crash 4", "ask via 0 INCRBY k 1", "ask via 1 INCRBY k 2", "wait 50ms")
		for donor := range 4 {
			s.links[donor][4].slow = 3 * s.electionTimeout
		}
		s.do("start 4", "until someone read a peer's log")
	})
}

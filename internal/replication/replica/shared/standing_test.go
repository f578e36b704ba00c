package shared

import "testing"

// A Node that became whole without a replay, or hollow without a transfer, would answer from an empty machine.
func TestAStandingSkipsNoStep(t *testing.T) {
	for _, skip := range [][2]Standing{{Blank, Whole}, {Hollow, Whole}, {Whole, Hollow}, {Replaying, Fetching}} {
		func() {
			defer func() {
				if recover() == nil {
					t.Errorf("it went from %v to %v", skip[0], skip[1])
				}
			}()
			from := skip[0]
			from.Become(skip[1])
		}()
	}
}

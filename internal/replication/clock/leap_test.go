package clock

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestALaterLeapDoesNotHideAnEarlierOne(t *testing.T) {
	const s = time.Second
	var l Leaps
	look := func(now, frozen time.Duration) { l.Look(command.Time(time.Hour+now+frozen), now, now) }
	look(1*s, 0)
	look(2*s, 7*s)
	look(30*s, 8*s)
	for moment, want := range map[time.Duration]time.Duration{1 * s: 8 * s, 3 * s: 1 * s, 31 * s: 0} {
		if got := l.Since(moment); got != want {
			t.Errorf("since %v it missed %v, want %v", moment, got, want)
		}
	}
}

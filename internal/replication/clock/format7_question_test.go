package clock

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Replica 0 and its peer 1 were frozen together, for a second.
func TestAStampIsConfirmedOnlyByAMajorityThatIsNoFurtherOn(t *testing.T) {
	const asked = time.Minute
	c := New(5, time.Second)
	c.Answered(1, noon, asked, asked)
	c.Answered(2, noon+command.Second, asked, asked)
	if got := c.Confirmed(noon, asked); got != 0 {
		t.Errorf("the old time is confirmed up to %v", got)
	}
	if got := c.Confirmed(noon+command.Second, asked); got != asked {
		t.Errorf("the right time is confirmed up to %v", got)
	}
}

func TestAPeerThatStaysAheadOnlyDelaysConfirmations(t *testing.T) {
	const lead, step = 100 * time.Millisecond, time.Millisecond
	c := New(3, time.Second)
	for now := step; now < time.Second; now += step {
		stamp := noon + command.Time(now)
		c.Answered(1, stamp+command.Time(lead), now, now)
		if waits := now - c.Confirmed(stamp, now); waits > 2*lead {
			t.Fatalf("a command has waited for %v", waits)
		}
	}
}

func TestAnAnswerThatHasBeenConcededHoldsNothingUp(t *testing.T) {
	c := New(3, time.Second)
	c.Answered(1, noon+command.Time(time.Hour), 1, 1)
	c.Confirmed(noon, 1)
	c.Answered(1, noon+command.Second, 2, 2)
	c.Confirmed(noon, 2)
	c.Answered(1, noon+2*command.Second, 3, 3)
	if got := c.Confirmed(noon+command.Second, 3); got != 2 {
		t.Errorf("it is confirmed up to %d, want 2", got)
	}
}

func TestSomeAnswersConfirmNothing(t *testing.T) {
	c, replacement := New(3, time.Second), New(3, time.Second)
	c.Answered(1, replacement.Own(noCalendar, 1), 1, 1)
	c.Answered(2, noon, 2, 1) // to a question from after the snapshot that this machine has gone back to
	if got := c.Confirmed(noon, 1); got != 0 {
		t.Errorf("it is confirmed up to %d", got)
	}
}

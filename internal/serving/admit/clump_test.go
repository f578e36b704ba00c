package admit

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

// A command that has waited for its own connection reaches the queue old, and so does one that a fault has held up.
// A few of those, among callers who are served at once, show no backlog.
func TestAClumpOfLateCommandsIsNoStorm(t *testing.T) {
	for name, clump := range map[string]struct {
		commands int
		terms    submit.Terms
	}{
		"the end of a slow pipeline": {40, submit.Terms{Age: 2 * second, Timeout: 5 * second}},
		"commands that were held up": {200, submit.Terms{Age: 900 * ms}},
		"commands that are too late": {150, submit.Terms{Age: 30 * ms, Timeout: 20 * ms}},
	} {
		q := New(Config{Deadline: timeouts.DefaultDeadline, Bytes: 1 << 20, Turn: 4, StartingCredit: 1024})
		var caller, pipeline Source
		for now := time.Duration(0); now < 10*second; now += ms {
			q.Tend(now, Overloaded)
			q.Submit(now, &caller, packOf(1, "a"), submit.Terms{Age: 25 * ms})
			if now > second && now%(500*ms) == 0 {
				q.Submit(now, &pipeline, packOf(clump.commands, "b"), clump.terms)
			}
			q.Served(len(drain(q, now)))
			if q.Overloaded() {
				t.Errorf("%s: an empty queue is overloaded after %v", name, now)
				break
			}
		}
	}
}

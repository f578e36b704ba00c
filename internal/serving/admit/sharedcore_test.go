package admit

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// An edge shares a core with the replicas, and reads nothing while they work on what it has sent.
// One user always has a very large command waiting. Another sends a small one every 10 ms.
func TestLargeCommandsLeaveAnEdgeTimeToReadOthers(t *testing.T) {
	knownbug.Expect(t, "K47", `^1?\d?\d of the other`, func() error {
		const workPerCost = 12 * time.Microsecond
		q := New(Config{Deadline: timeouts.DefaultDeadline, Bytes: 16 << 20, Turn: 1, StartingCredit: 1024})
		large := submit.Pack(nil).Append(0, make([]byte, 1024*command.BytesPerCost))
		var heavy, light Source
		var asked, answered int
		for now, dueAt := time.Duration(0), time.Duration(0); now < 5*second; now += tick {
			for ; dueAt <= now; dueAt += 10 * ms {
				asked++
				q.Submit(now, &light, packOf(1, "a"), submit.Terms{User: "light", Timeout: 20 * ms, Age: now - dueAt})
			}
			if heavy.empty() {
				q.Submit(now, &heavy, large, submit.Terms{User: "heavy"})
			}
			q.Tend(now, Overloaded)
			var work time.Duration
			for q.Len() > 0 && q.RequestCredit() > 0 {
				c, ok := takeOne(q, now)
				if !ok {
					break
				}
				if c.Source == &light {
					answered++
				}
				work += time.Duration(c.Cost) * workPerCost
				q.Served(c.Cost)
				q.Timed(work, work)
				q.Reply(c.Source, c.Tag, nil)
			}
			q.Deliver(func(*Source, submit.Pack) {})
			now += work
		}
		if refused := asked - answered; refused > asked/100 {
			return fmt.Errorf("%d of the other user's %d commands were refused", refused, asked)
		}
		return nil
	})
}

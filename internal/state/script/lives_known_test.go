package script

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

func TestALifeThatCannotBeMovedIsWholeThoughItsScriptInsists(t *testing.T) {
	m, late, w := quota.NewMachine(quota.Config{Chunks: 1}), epoch.PlusMs(75), newWorker()
	j := job{tasks: []*task{newTask(Request{Command: onTwoKeys("c('set',k,'owner','px',5000) return c('pexpiretime',k)")})}}
	j.tasks[0].insists = command.InsistFor(100)
	j.load(w.draft, m, epoch)
	j.run(w)
	apply(m, j.tasks[0].commit, late)
	knownbug.Expect(t, "A life can end early if its script also reads an expiry, and had to run three times.", `begins with 4925 ms`, func() error {
		if left := lifeLeft(m, late); left != "5000" {
			return fmt.Errorf("a life of 5000 begins with %s ms", left)
		}
		return nil
	})
}

package script

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
)

func TestALateCommitFailsRatherThanCutALifeThoughItsScriptInsists(t *testing.T) {
	for _, c := range []struct {
		format                       format.Number
		insistsMs, pausedMs, delayMs int64
		runs                         bool
	}{
		{format.Ten, 100, 20, 0, true},
		{format.Ten, 100, 75, 0, false},
		{format.Ten, 100, 0, 75, false},
		{format.Ten, 1000, 75, 0, false},
		{format.Ten, 1000, 0, 75, true}, // at a distant replica, whose round trip that is
		{format.Ten, 1000, 0, 150, false},
		{format.Nine, 100, 75, 0, true},
		{format.Nine, 100, 0, 75, true},
	} {
		m, w := quota.NewMachine(quota.Config{Chunks: 1}), newWorker()
		m.SetFormat(c.format)
		j := job{tasks: []*task{newTask(Request{Command: onTwoKeys("c('set',k,'owner','px',5000) return c('pexpiretime',k)")})}}
		j.tasks[0].insists = command.InsistFor(c.insistsMs)
		j.load(w.draft, m, epoch)
		j.run(w)
		ran := false
		m.Applier.ApplyBatches([]quota.Batch{{
			Commands: []command.Command{j.tasks[0].commit},
			Timing:   txn.Timing{Stamp: epoch.PlusMs(c.pausedMs), Delay: command.Time(c.delayMs) * command.Millisecond},
			Reply:    func(_ int, r command.Reply) { ran = !r.NeedsRunner() },
		}})
		if left := lifeLeft(m, epoch.PlusMs(c.pausedMs+c.delayMs)); ran != c.runs || !ran && left != "-2" {
			t.Errorf("%+v: it ran: %v, and a life of 5000 begins with %s ms", c, ran, left)
		}
	}
}

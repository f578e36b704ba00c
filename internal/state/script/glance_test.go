package script

import (
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// The calls of one glance run at different microseconds, and no commit checks what they saw.
func TestCallsThatShareAGlanceSeeAHoldEndOnTime(t *testing.T) {
	const (
		calls   = 100
		ends    = epoch + 1000*command.Millisecond
		reserve = "redis.call('SET', KEYS[1], 10) return redis.call('TH.RESERVE', KEYS[1], 'h', 4, 1000)"
		look    = "return {redis.call('TIME'), redis.call('GET', KEYS[1])}"
	)
	withHold := func() *quota.Machine {
		m := quota.NewMachine(quota.Config{Chunks: 1})
		new(Local).Run(m, new(Builder).Eval([]byte(reserve), words("k"), nil, false), epoch)
		return m
	}
	call := new(Builder).Eval([]byte(look), words("k"), nil, true)
	var j job
	for range calls {
		j.tasks = append(j.tasks, newTask(Request{Command: call}))
	}
	j.tasks[0].overtaken = true
	w, stamp := newWorker(), ends-calls/2*command.Microsecond
	j.load(w.draft, withHold(), stamp)
	j.run(w)
	answered := slices.IndexFunc(append(j.tasks, new(task)), func(t *task) bool { return t.reply == nil })
	if answered < calls/4 {
		t.Errorf("only %d calls shared the glance", answered)
	}
	for i, task := range j.tasks[:answered] {
		alone := new(Local).Run(withHold(), call, stamp+command.Time(i)*command.Microsecond)
		if task.reply.String() != alone.String() {
			t.Fatalf("call %d got %s, and alone it gets %s", i, task.reply, alone)
		}
	}
}

package localcopy

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// machineFailed is the executor's Failed.
func (c *Copy) machineFailed(cause error) {
	p, panicked := errors.AsType[*quota.Panic](cause)
	if !panicked || c.shared.Err != nil {
		c.shared.Rebuild(cause)
		return
	}
	c.shared.Trace.Print(tracelog.Panicked, slog.Any("panic", p))
	c.shared.Log.Error("THE STATE MACHINE HAS A BUG: this replica stops answering, and opens its folder again", "cause", p, "stack", string(p.Stack))
	if c.shared.Standing != shared.Replaying {
		c.Log.writeNow() // or else the next Node might not find the command
	}
	c.shared.Panicked = p
	c.shared.Stop(shared.ErrReopen)
}

func (a *applier) isStepping() bool {
	return a.shared.Steps != nil && a.shared.Standing == shared.Replaying
}

// applyInSteps is apply, but for one command after another.
func (a *applier) applyInSteps(c paxos.Chosen) {
	for i := range c.Commands.All() {
		a.step(fmt.Sprintf("%v/%d/%d", c.Batch.Lane, c.Batch.Position, i), func() { a.queue(c.Only(i), false) })
	}
}

// step has the machine do what is queued, which in a replay it does at once.
func (a *applier) step(place string, queue func()) {
	if a.executor.Flush(); a.shared.Err != nil {
		return
	}
	if slices.Contains(a.shared.Steps.ToSkip, place) {
		a.shared.Steps.ToSkip = slices.DeleteFunc(a.shared.Steps.ToSkip, func(each string) bool { return each == place })
		return
	}
	queue()
	if a.executor.Flush(); a.shared.Panicked != nil {
		a.shared.Steps.Place = place
	}
}

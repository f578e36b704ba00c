package replica

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// A panic in the machine leaves a command half applied, and other replicas may have answered that command.
// So a replica neither goes on nor leaves it out:
//
//  1. It drops the machine, and opens its folder again. If the replay works, it serves again.
//  2. Otherwise it replays step by step, to find the place. It has then halted.
//     It stays up as a blank Node, keeps its folder, and names the step.
//  3. If a majority of the others keep working, it is filled from them, as after damage.
//  4. If not, an operator salvages one folder without that step, and founds a new cluster from the result.

// Halt is a step of the history at which the machine panics.
type Halt struct {
	// Place is a command's lane, position and index, or a barrier's base. It is empty if the machine failed between two steps.
	Place string `json:"place,omitempty"`
	Cause string `json:"cause"`
	// InLoad means that it failed before any step, on the saved state.
	InLoad bool `json:"in_load,omitempty"`
}

func (h *Halt) Error() string {
	if h.InLoad {
		return "the saved state cannot be loaded: " + h.Cause
	}
	if h.Place == "" {
		return "the log cannot be replayed: " + h.Cause
	}
	return fmt.Sprintf("the step at %s cannot be applied: %s", h.Place, h.Cause)
}

// stepper is for a replay that must know at which step the machine fails.
type stepper struct {
	// place is that of the step that has failed.
	place string
	// toSkip has the places that a salvage has yet to leave out.
	toSkip []string
}

// machineFailed is the executor's Failed.
func (n *Node) machineFailed(cause error) {
	p, panicked := errors.AsType[*quota.Panic](cause)
	if !panicked || n.err != nil {
		n.rebuild(cause)
		return
	}
	n.trace.Print(tracelog.Panicked, slog.Any("panic", p))
	n.Log.Error("THE STATE MACHINE HAS A BUG: this replica stops answering, and opens its folder again", "cause", p, "stack", string(p.Stack))
	if n.standing != replaying {
		n.log.writeNow() // or else the next Node might not find the command
	}
	n.panicked = p
	n.stop(ErrReopen)
}

// openAfterPanic follows a Node whose machine has panicked in its replay.
func openAfterPanic(failed *Node, s Settings, env Env) (*Node, error) {
	if s.steps == nil {
		s.steps = new(stepper)
		return Open(s, env)
	}
	failed.halted, s.Handover.haltedAt = failed.halt(), failed.paxos.Base()
	return openHalted(failed, s, env), nil
}

// haltAtLoad is for a machine that has panicked on the state which was saved at a base.
func (n *Node) haltAtLoad(p *quota.Panic, base uint64) error {
	n.trace.Print(tracelog.Panicked, slog.Any("panic", p))
	n.Log.Error("THE STATE MACHINE HAS A BUG: it cannot load the saved state", "cause", p, "stack", string(p.Stack))
	n.halted, n.Handover.haltedAt = &Halt{InLoad: true, Cause: p.Error()}, base+1
	return n.halted
}

func openHalted(failed *Node, s Settings, env Env) *Node {
	n := newNode(s, env)
	n.beacons.Adopt(failed.Name())
	n.halted, n.holdsALog = failed.halted, true
	n.Log.Error(`this replica has halted, and keeps its folder unless the others go on; see "A replica has halted" in the runbook`, "cause", n.halted)
	return n
}

// othersGoOn reports that they could have refilled a halted Node for so long that they are not about to halt too.
func (n *Node) othersGoOn(canRefill bool) bool {
	if !canRefill || n.aloneAt == 0 {
		n.aloneAt = n.now
	}
	return n.now-n.aloneAt > n.Protocol.Timeouts.Stuck()
}

// halt is for a Node whose machine has panicked while it was stepping.
func (n *Node) halt() *Halt { return &Halt{Place: n.steps.place, Cause: n.panicked.Error()} }

func (a *applier) isStepping() bool { return a.steps != nil && a.standing == replaying }

// applyInSteps is apply, but for one command after another.
func (a *applier) applyInSteps(c paxos.Chosen) {
	for i := range c.Commands.All() {
		a.step(fmt.Sprintf("%v/%d/%d", c.Batch.Lane, c.Batch.Position, i), func() { a.queue(c.Only(i), false) })
	}
}

// step has the machine do what is queued, which in a replay it does at once.
func (a *applier) step(place string, queue func()) {
	if a.executor.Flush(); a.err != nil {
		return
	}
	if slices.Contains(a.steps.toSkip, place) {
		a.steps.toSkip = slices.DeleteFunc(a.steps.toSkip, func(each string) bool { return each == place })
		return
	}
	queue()
	if a.executor.Flush(); a.panicked != nil {
		a.steps.place = place
	}
}

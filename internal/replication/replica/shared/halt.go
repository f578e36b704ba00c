package shared

import (
	"fmt"
	"log/slog"

	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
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

// Stepper is for a replay that must know at which step the machine fails.
type Stepper struct {
	// Place is that of the step that has failed.
	Place string
	// ToSkip has the places that a salvage has yet to leave out.
	ToSkip []string
}

// HaltAtLoad is for a machine that has panicked on the state which was saved at a base.
func (s *State) HaltAtLoad(p *quota.Panic, base uint64) error {
	s.Trace.Print(tracelog.Panicked, slog.Any("panic", p))
	s.Log.Error("THE STATE MACHINE HAS A BUG: it cannot load the saved state", "cause", p, "stack", string(p.Stack))
	s.Halted, s.Handover.HaltedAt = &Halt{InLoad: true, Cause: p.Error()}, base+1
	return s.Halted
}

// Halt is for a Node whose machine has panicked while it was stepping.
func (s *State) Halt() *Halt { return &Halt{Place: s.Steps.Place, Cause: s.Panicked.Error()} }

package script

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Replicas that want one key race for it in each round. That is even only if they are equally far from the
// others: otherwise the nearest wins every time. So calls yield to a contest as plain writes do: see eval.Contests.

// YieldShare is the part of its caller's patience for which a write yields, as one in so many.
// That is never enough to get it refused.
const YieldShare = 4

// yields reports that a task could start, but that one of its keys is contested by another replica.
func (r *Runner) yields(t *task) bool {
	contests := r.host.Contests()
	if contests.Empty() || r.now >= t.yieldsUntil || !t.mayJoin(nil) || t.command.IsRead() {
		return false
	}
	stamp := r.host.Stamp()
	// A task here that insists may stand behind this one, and must not be held up by its own contest.
	return slices.ContainsFunc(t.queues, func(q *keyQueue) bool { return contests.Has([]byte(q.key), stamp) }) &&
		!slices.ContainsFunc(t.queues, (*keyQueue).insists)
}

func (q *keyQueue) insists() bool {
	return slices.ContainsFunc(q.tasks, func(t *task) bool { return t.insists != 0 })
}

func (r *Runner) setAside(t *task) {
	if !t.yielding {
		t.yielding, r.yielding = true, append(r.yielding, t)
	}
}

// tendYielding lists again the tasks whose wait is over.
func (r *Runner) tendYielding(refusal command.Reply) {
	r.yielding = slices.DeleteFunc(r.yielding, func(t *task) bool {
		if t.yielding = refusal == nil && r.yields(t); !t.yielding && t.mayJoin(nil) {
			r.list(t)
		}
		return !t.yielding
	})
}

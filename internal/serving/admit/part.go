package admit

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Holding is what one user has in flight. With scripts, or very large commands, it
// may have all the credit for longer than others can wait.
type Holding struct {
	// Cost is the user's part of what Fly was told, and Bytes of the owner's memory.
	Cost, Bytes int
	// Calls is for an edge, and so is ServedAt, when one of its commands last had an outcome.
	Calls    CallLimit
	ServedAt time.Duration
	// An edge also keeps here the bytes of its commands that may wait in a runner, and
	// its owner once it has been found to need more than a little.
	RunnerBytes int
	Guest       command.Owner
}

// Favour is for when the credit, or the most that the owner allows, is used up. It gives
// the turn to a user who holds less than an equal part of both, and reports whether
// there is one. That user's next command may leave, so nobody waits for what another holds.
func (q *Queue) Favour(most Holding) bool {
	users, cost := len(q.known), min(q.credit.limit, most.Cost)
	for range q.users.length {
		u := q.users.front
		if u.queued > 0 && u.holding.Cost*users < cost && u.holding.Bytes*users < most.Bytes {
			u.spent = 0
			return true
		}
		q.users.join(q.users.leave())
	}
	return false
}

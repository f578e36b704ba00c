package admit

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Command is the first command of a Run, for an owner that goes one at a time.
type Command struct {
	Source *Source
	Tag    uint64
	// Body is valid until the queue's next call.
	Body []byte
	Cost int
	// The rest are as in Run, and Unhurried is its Patient.
	ArrivedAt, Deadline, Earliest time.Duration
	Date                          command.Time
	Unhurried, Persistent         bool
	For                           command.Owner
	Holding                       *Holding
}

// Next is NextRun for one command. It also refuses those that are too old to reserve.
func (q *Queue) Next(now time.Duration) (c Command, ok bool) {
	for r := q.NextRun(now); r != nil; r = q.NextRun(now) {
		tag, body, rest, _ := r.Commands.Next()
		q.headBytes, q.headCost = len(r.Commands)-len(rest), command.Command(body).Cost()
		if now-r.Earliest <= timeouts.LateReserve || !command.Command(body).MayReserve() {
			return Command{r.Source, tag, body, q.headCost, r.ArrivedAt, r.Deadline, r.Earliest, r.Date, r.Patient, r.Persistent, r.For, r.Holding}, true
		}
		q.refuse(r.Source, r.Commands[:q.headBytes], command.HeldUp)
		q.remove(r.Source, 1, q.headBytes)
	}
	return Command{}, false
}

// Take removes the command that Next has just returned.
func (q *Queue) Take() { q.TakeRun(1, q.headBytes, q.headCost) }

// DateBy takes the least that the cluster's time can have been at Earliest. The queue's own clock
// may have stood still since, and its owner learns of that only as a leap of the cluster's time.
func (c *Command) DateBy(earliest command.Time) {
	if c.Date == 0 || earliest < c.Date {
		c.Date = max(earliest, 1)
	}
}

// ReservesLate reports that a dated command may open a hold, and is too old for that at some time of the cluster's.
func (c *Command) ReservesLate(at command.Time) bool {
	return time.Duration(at-c.Date) > timeouts.LateReserve && command.Command(c.Body).MayReserve()
}

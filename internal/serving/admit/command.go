package admit

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Command is one command of a Run, for an owner that sets it aside.
type Command struct {
	Source *Source
	Tag    uint64
	// Body is valid until the queue's next call.
	Body []byte
	Cost int
	// The rest are as in Run, and Unhurried is its Patient.
	ArrivedAt, Deadline, Earliest time.Duration
	Date                          command.Time
	Unhurried                     bool
	For                           command.Owner
	Holding                       *Holding
}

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

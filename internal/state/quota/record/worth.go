package record

import (
	"math"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Worth is the nanoseconds in which a bucket gains a token, as the first seven bytes of a float64.
// It serves only to carry a debt over to another rate. Zero means unknown, and carries the time over.
type Worth uint64

const WorthBytes = 7

func WorthOf(periodNs, limit int64) Worth {
	return Worth(math.Float64bits(float64(periodNs)/float64(limit)) >> 8)
}

// Nanoseconds returns it as a number.
func (w Worth) Nanoseconds() float64 { return math.Float64frombits(uint64(w) << 8) }

// Times is how long so many tokens take to come back, or the longest period.
func (w Worth) Times(tokens int64) command.Time {
	return command.Time(math.Round(min(w.Nanoseconds()*float64(tokens), float64(command.MaxPeriodMs*command.Millisecond))))
}

func (w Worth) Valid() bool { return w.Nanoseconds() >= 0 && !math.IsInf(w.Nanoseconds(), 0) }

// MoveEnd charges or refunds a bucket at the rate that it has.
func (c *Cell) MoveEnd(by command.Time) {
	c.Change()
	if by > 0 {
		c.Ends = c.Ends.Plus(by)
	} else if c.Ends += by; c.Ends <= c.Now {
		c.Value = Value{Last: c.Last}
	}
}

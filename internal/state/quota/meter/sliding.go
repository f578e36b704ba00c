package meter

import (
	"encoding/binary"
	"math"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// A sliding window is a log of grants in which each is dated at the end of its step. A period has
// SlidingSteps of those, aligned to the Unix epoch. So a grant counts for a whole period, and for at most a step more.
//
// The value has the sum of the counts (amount), and when the newest stops counting (ends). Its data is the period in
// milliseconds, and then the counts of the steps before the newest, going back. So most charges change only the sum.

// steps is a sliding window as it stands at one moment.
type steps struct {
	periodMs int64
	// length is that of a step, and end that of the current one.
	length, end command.Time
	// counts begins with the current step.
	counts [record.SlidingSteps + 1]int64
	used   int64
}

// load reads a cell, which may be empty. If its steps are others, because its period was or a
// restore has moved its times, each count is taken to be from the last moment that it can be from.
func (s *steps) load(c *record.Cell, periodMs int64) {
	length := record.StepLength(periodMs)
	if *s = (steps{periodMs: periodMs, length: length, end: c.Now - c.Now%length + length}); !c.Exists() {
		return
	}
	stored, _ := record.DecodeSteps(c.Data, c.Amount)
	storedLength := record.StepLength(c.SlidingPeriodMs())
	for i, n := range stored {
		if ends := c.Ends - command.Time(i)*storedLength; n > 0 && ends > c.Now {
			if age := s.age(min(ends-record.SlidingSteps*storedLength-1, c.Now)); age <= record.SlidingSteps {
				s.counts[age], s.used = s.counts[age]+n, s.used+n
			}
		}
	}
}

// age is how many steps have begun since a time.
func (s *steps) age(at command.Time) int64 { return int64(max(s.end-1-at, 0) / s.length) }

// endOf is when a step of that age stops counting.
func (s *steps) endOf(age int) command.Time {
	return s.end + command.Time(record.SlidingSteps-age)*s.length
}

// span returns the ages of the newest and the oldest count. Something must be used.
func (s *steps) span() (newest, oldest int) {
	for s.counts[newest] == 0 {
		newest++
	}
	for oldest = record.SlidingSteps; s.counts[oldest] == 0; {
		oldest--
	}
	return newest, oldest
}

// store makes new data, since a copy of the cell may share the old.
func (s *steps) store(c *record.Cell) {
	if s.used == 0 {
		if c.Exists() {
			c.Value = record.Value{Last: c.Now}
		}
		return
	}
	newest, oldest := s.span()
	data := binary.AppendUvarint(make([]byte, 0, record.SlidingDataBytes), uint64(s.periodMs))
	for _, n := range s.counts[newest+1 : oldest+1] {
		data = binary.AppendUvarint(data, uint64(n))
	}
	if old := record.StepLength(c.SlidingPeriodMs()); c.Since != 0 && old != s.length {
		c.Since = max(c.Since, c.Now-c.Now%old-record.SlidingSteps*old) // what has stopped counting does not start again
	}
	c.Become(record.KindSliding)
	c.Amount, c.Ends, c.Data = s.used, s.endOf(newest), append([]byte(nil), data...)
}

// giveBack takes up to n off one step, and returns the rest.
func (s *steps) giveBack(age, n int64) (rest int64) {
	back := min(n, s.counts[age])
	s.counts[age], s.used = s.counts[age]-back, s.used-back
	return n - back
}

// SlidingUse is what counts against a limit now.
func SlidingUse(c *record.Cell) int64 {
	var s steps
	s.load(c, c.SlidingPeriodMs())
	return s.used
}

func adoptSlidingPeriod(op *command.Op, c *record.Cell) {
	var s steps
	if s.load(c, op.PeriodMs); s.used > 0 { // a new period takes no RemovalStep, so it must not remove the key
		s.store(c)
	}
}

func waitForSliding(op *command.Op, c *record.Cell) command.Time {
	if op.N > op.Limit {
		return command.Never
	}
	if c.Amount <= op.Limit-op.N {
		return 0
	}
	var s steps
	s.load(c, op.PeriodMs)
	fitsAt := c.Now
	for age := record.SlidingSteps; s.used > op.Limit-op.N; age-- {
		s.used, fitsAt = s.used-s.counts[age], s.endOf(age)
	}
	return fitsAt - c.Now
}

// chargedInThisStep reports that the newest count is that of the op's current step. The sum is then what is used.
func chargedInThisStep(op *command.Op, c *record.Cell) bool {
	length := record.StepLength(op.PeriodMs)
	return c.Ends == c.Now-c.Now%length+(record.SlidingSteps+1)*length && c.SlidingPeriodMs() == op.PeriodMs
}

// useSliding adds n, of either sign, to the use.
func useSliding(op *command.Op, c *record.Cell, n int64) {
	if n > 0 && chargedInThisStep(op, c) {
		c.Change()
		c.Amount += min(n, math.MaxInt64-c.Amount)
		return
	}
	var s steps
	if s.load(c, op.PeriodMs); n > 0 {
		n = min(n, math.MaxInt64-s.used)
		s.counts[0], s.used = s.counts[0]+n, s.used+n
	}
	for age, back := int64(0), -n; age <= record.SlidingSteps && back > 0; age++ {
		back = s.giveBack(age, back)
	}
	s.store(c)
}

// slidingLeft is what the op's limit leaves, and how long until nothing counts as used.
func slidingLeft(op *command.Op, c *record.Cell) (remaining int64, reset command.Time) {
	used, ends := c.Amount, c.Ends
	if !chargedInThisStep(op, c) {
		var s steps
		s.load(c, op.PeriodMs)
		if used, ends = s.used, c.Now; used > 0 {
			newest, _ := s.span()
			ends = s.endOf(newest)
		}
	}
	return max(op.Limit-used, 0), ends - c.Now
}

// IsSliding reports whether an encoded value is a sliding window.
func IsSliding(b []byte) bool {
	return b[0]&^(record.TagMarked|record.TagSince) == byte(record.KindSliding)
}

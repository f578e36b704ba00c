package quota

import (
	"encoding/binary"
	"math"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// A sliding window is a log of grants in which each is dated at the end of its step. A period has
// slidingSteps of those, aligned to the Unix epoch. So a grant counts for a whole period, and for at most a step more.
//
// The value has the sum of the counts (amount), and when the newest stops counting (ends). Its data is the period in
// milliseconds, and then the counts of the steps before the newest, going back. So most charges change only the sum.
type slidingMeter struct{}

const (
	slidingSteps = command.SlidingSteps
	// slidingDataBytes has room for any period and counts. Every sliding window is counted for so much, so none needs room to grow.
	slidingDataBytes = 6 + slidingSteps*9
)

var slidingFootprint = Footprint{slidingMemoryBytes, slidingDataBytes + 2}

// steps is a sliding window as it stands at one moment.
type steps struct {
	periodMs int64
	// length is that of a step, and end that of the current one.
	length, end command.Time
	// counts begins with the current step.
	counts [slidingSteps + 1]int64
	used   int64
}

func stepLength(periodMs int64) command.Time {
	return command.Time(periodMs) * (command.Millisecond / slidingSteps)
}

// slidingPeriodMs is the period with which a sliding window was last charged.
func (v *value) slidingPeriodMs() int64 {
	periodMs, _ := binary.Uvarint(v.data)
	return int64(periodMs)
}

// load reads a cell, which may be empty. If its steps are others, because its period was or a
// restore has moved its times, each count is taken to be from the last moment that it can be from.
func (s *steps) load(c *cell, periodMs int64) {
	length := stepLength(periodMs)
	if *s = (steps{periodMs: periodMs, length: length, end: c.now - c.now%length + length}); !c.exists() {
		return
	}
	stored, _ := decodeSteps(c.data, c.amount)
	storedLength := stepLength(c.slidingPeriodMs())
	for i, n := range stored {
		if ends := c.ends - command.Time(i)*storedLength; n > 0 && ends > c.now {
			if age := s.age(min(ends-slidingSteps*storedLength-1, c.now)); age <= slidingSteps {
				s.counts[age], s.used = s.counts[age]+n, s.used+n
			}
		}
	}
}

// decodeSteps is safe on any bytes, and reports whether a machine could have written them.
func decodeSteps(data []byte, sum int64) (counts [slidingSteps + 1]int64, ok bool) {
	r := command.NewReader(data)
	periodMs := r.Uvarint()
	for i := 1; i < len(counts) && !r.Done(); i++ {
		n := r.Uvarint()
		if n >= uint64(sum) {
			return counts, false
		}
		counts[i], sum = int64(n), sum-int64(n)
	}
	counts[0] = sum
	return counts, r.Done() && !r.Broken() && sum > 0 && periodMs >= 1 && periodMs <= command.MaxPeriodMs && len(data) <= slidingDataBytes
}

// age is how many steps have begun since a time.
func (s *steps) age(at command.Time) int64 { return int64(max(s.end-1-at, 0) / s.length) }

// endOf is when a step of that age stops counting.
func (s *steps) endOf(age int) command.Time { return s.end + command.Time(slidingSteps-age)*s.length }

// span returns the ages of the newest and the oldest count. Something must be used.
func (s *steps) span() (newest, oldest int) {
	for s.counts[newest] == 0 {
		newest++
	}
	for oldest = slidingSteps; s.counts[oldest] == 0; {
		oldest--
	}
	return newest, oldest
}

// store makes new data, since a copy of the cell may share the old.
func (s *steps) store(c *cell) {
	if s.used == 0 {
		if c.exists() {
			c.value = value{last: c.now}
		}
		return
	}
	newest, oldest := s.span()
	data := binary.AppendUvarint(make([]byte, 0, slidingDataBytes), uint64(s.periodMs))
	for _, n := range s.counts[newest+1 : oldest+1] {
		data = binary.AppendUvarint(data, uint64(n))
	}
	if old := stepLength(c.slidingPeriodMs()); c.since != 0 && old != s.length {
		c.since = max(c.since, c.now-c.now%old-slidingSteps*old) // what has stopped counting does not start again
	}
	c.become(EntrySliding)
	c.amount, c.ends, c.data = s.used, s.endOf(newest), append([]byte(nil), data...)
}

// giveBack takes up to n off one step, and returns the rest.
func (s *steps) giveBack(age, n int64) (rest int64) {
	back := min(n, s.counts[age])
	s.counts[age], s.used = s.counts[age]-back, s.used-back
	return n - back
}

// slidingUse is what counts against a limit now.
func slidingUse(c *cell) int64 {
	var s steps
	s.load(c, c.slidingPeriodMs())
	return s.used
}

// SlidingUse is what still counts in the entry of a sliding window, at an agreed clock.
func (e *Entry) SlidingUse(clock command.Time) int64 {
	return slidingUse(&cell{value: e.keyValue(), now: max(clock, e.Time)})
}

// meetsEndOfCount reports whether a count of a sliding window ends by the command's time, and had not by the key's or the agreed clock.
func (ks *keyspace) meetsEndOfCount(c *cell) bool {
	if c.kind != EntrySliding {
		return false
	}
	earliest := *c
	earliest.now = max(ks.clock, c.last)
	return slidingUse(&earliest) != slidingUse(c)
}

func (slidingMeter) adopt(op *command.Op, c *cell) {
	if c.slidingPeriodMs() != op.PeriodMs {
		var s steps
		if s.load(c, op.PeriodMs); s.used > 0 { // a new period takes no removalStep, so it must not remove the key
			s.store(c)
		}
	}
}

func (slidingMeter) wait(op *command.Op, c *cell) command.Time {
	if op.N > op.Limit {
		return command.Never
	}
	if c.amount <= op.Limit-op.N {
		return 0
	}
	var s steps
	s.load(c, op.PeriodMs)
	fitsAt := c.now
	for age := slidingSteps; s.used > op.Limit-op.N; age-- {
		s.used, fitsAt = s.used-s.counts[age], s.endOf(age)
	}
	return fitsAt - c.now
}

// chargedInThisStep reports that the newest count is that of the op's current step. The sum is then what is used.
func chargedInThisStep(op *command.Op, c *cell) bool {
	length := stepLength(op.PeriodMs)
	return c.ends == c.now-c.now%length+(slidingSteps+1)*length && c.slidingPeriodMs() == op.PeriodMs
}

func (slidingMeter) charge(op *command.Op, c *cell, n int64) {
	if n > 0 && chargedInThisStep(op, c) {
		c.change()
		c.amount += min(n, math.MaxInt64-c.amount)
		return
	}
	var s steps
	if s.load(c, op.PeriodMs); n > 0 {
		n = min(n, math.MaxInt64-s.used)
		s.counts[0], s.used = s.counts[0]+n, s.used+n
	}
	for age, back := int64(0), -n; age <= slidingSteps && back > 0; age++ {
		back = s.giveBack(age, back)
	}
	s.store(c)
}

func (slidingMeter) report(dst command.Reply, op *command.Op, c *cell, v verdict) command.Reply {
	used, ends := c.amount, c.ends
	if !chargedInThisStep(op, c) {
		var s steps
		s.load(c, op.PeriodMs)
		if used, ends = s.used, c.now; used > 0 {
			newest, _ := s.span()
			ends = s.endOf(newest)
		}
	}
	return appendLimitVerdict(dst, v, max(op.Limit-used, 0), ends-c.now)
}

// isSliding reports whether an encoded value is a sliding window.
func isSliding(b []byte) bool { return b[0]&^(tagMarked|tagSince) == byte(EntrySliding) }

// countSliding counts the room of a sliding window's data that comes or goes.
func (cs *census) countSliding(key *table.Key, sign int64) {
	cs.slidings += sign
	cs.countForTenant(spaceKeys, key.Position(), key.Name, slidingFootprint.times(sign))
}

// slidingChangeBytes is what an op's change may take beyond that of any other key.
func slidingChangeBytes(op *command.Op) int {
	return int(oneIf(op.Kind == command.KindSlide) * slidingFootprint.SnapshotBytes)
}

package record

import (
	"encoding/binary"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const (
	SlidingSteps = command.SlidingSteps
	// SlidingDataBytes has room for any period and counts. Every sliding window is counted for so much, so none needs room to grow.
	SlidingDataBytes = 6 + SlidingSteps*9
)

func StepLength(periodMs int64) command.Time {
	return command.Time(periodMs) * (command.Millisecond / SlidingSteps)
}

// SlidingPeriodMs is the period with which a sliding window was last charged.
func (v *Value) SlidingPeriodMs() int64 {
	periodMs, _ := binary.Uvarint(v.Data)
	return int64(periodMs)
}

// DecodeSteps is safe on any bytes, and reports whether a machine could have written them.
func DecodeSteps(data []byte, sum int64) (counts [SlidingSteps + 1]int64, ok bool) {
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
	return counts, r.Done() && !r.Broken() && sum > 0 && periodMs >= 1 && periodMs <= command.MaxPeriodMs && len(data) <= SlidingDataBytes
}

// A hold that is raised has counts in several steps of a sliding window, and each must go back to its own.

// Raises encodes all but the first of a draw's grants: a period, and then for each its amount and how many steps later it came.
// There is room for any.
type Raises [6 + SlidingSteps*(9+1)]byte

// RaisesRoom shares out among a hold's sliding windows what its other draws leave of the largest record. The zero value has no checks.
type RaisesRoom struct{ usedBytes, Slides int }

func (r *RaisesRoom) Add(op *command.Op, checks int) {
	switch {
	case !op.Kind.IsLimit():
		r.usedBytes += budgetDrawBytes(op.Key, checks)
	case Needs[op.Kind] == KindBucket:
		r.usedBytes += bucketDrawBytes
	default:
		r.usedBytes += LimitDrawBytes
	}
	if op.Kind == command.KindSlide {
		r.Slides++
	}
}

// Bytes is how much of its raises each has. That is all, up to command.MaxChecksWithSliding.
func (r *RaisesRoom) Bytes() int {
	return min((mostRecordedBytes-r.usedBytes)/max(r.Slides, 1), len(Raises{}))
}

// CheckRaisesFit returns the refusal of a KindHold, or nil.
func CheckRaisesFit(hold command.Parts) (refusal command.Reply) {
	if hold[0].Count > command.MaxChecksWithSliding && hold.Has(command.KindSlide) {
		return command.TooManyWithSliding
	}
	return nil
}

package quota

import (
	"encoding/binary"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A hold that is raised has counts in several steps of a sliding window, and each must go back to its own.

// raises encodes all but the first of a draw's grants: a period, and then for each its amount and how many steps later it came.
// There is room for any.
type raises [6 + slidingSteps*(9+1)]byte

// raisesRoom shares out among a hold's sliding windows what its other draws leave of the largest record. The zero value has no checks.
type raisesRoom struct{ usedBytes, slides int }

func (r *raisesRoom) add(op *command.Op, checks int) {
	switch {
	case !op.Kind.IsLimit():
		r.usedBytes += budgetDrawBytes(op.Key, checks)
	case needs[op.Kind] == EntryBucket:
		r.usedBytes += bucketDrawBytes
	default:
		r.usedBytes += limitDrawBytes
	}
	if op.Kind == command.KindSlide {
		r.slides++
	}
}

// bytes is how much of its raises each has. That is all, up to command.MaxChecksWithSliding.
func (r *raisesRoom) bytes() int {
	return min((mostRecordedBytes-r.usedBytes)/max(r.slides, 1), len(raises{}))
}

// checkRaisesFit returns the refusal of a KindHold, or nil.
func checkRaisesFit(hold command.Parts) (refusal command.Reply) {
	if hold[0].Count > command.MaxChecksWithSliding && hold.Has(command.KindSlide) {
		return command.TooManyWithSliding
	}
	return nil
}

// grant is what a hold was given in one step.
type grant struct {
	at command.Time
	n  int64
}

// grants appends what can still go back, the oldest first.
func (d *draw) grants(dst []grant) []grant {
	if d.refundable == 0 {
		return dst
	}
	dst = append(dst, grant{d.at, d.refundable})
	r := command.NewReader(d.raises[:])
	for length := stepLength(int64(r.Uvarint())); length > 0; {
		n, steps := int64(r.Uvarint()), command.Time(r.Byte())
		if n == 0 {
			break
		}
		dst[0].n -= n
		dst = append(dst, grant{d.at - d.at%length + steps*length, n})
	}
	return dst
}

// setGrants is the reverse. Version 0.3 took holds with more checks, whose grants may not fit.
// The smallest raise then counts with the grant before it. Its refund may then leave a newer count in place of an older one, which never makes room sooner than it is due.
func (d *draw) setGrants(grants []grant, periodMs int64) {
	length := stepLength(periodMs)
	merge := func(i int) {
		grants[i-1].n += grants[i].n
		grants = slices.Delete(grants, i, i+1)
	}
	for i := len(grants) - 1; i > 0; i-- {
		if grants[i].at/length == grants[i-1].at/length {
			merge(i)
		}
	}
	for {
		encoded, smallest := binary.AppendUvarint(make([]byte, 0, 2*len(d.raises)), uint64(periodMs)), len(grants)-1
		d.at, d.refundable, d.raises = grants[0].at, grants[0].n, raises{}
		for i, g := range grants[1:] {
			encoded = append(binary.AppendUvarint(encoded, uint64(g.n)), byte(g.at/length-d.at/length))
			d.refundable += g.n
			if g.n < grants[smallest].n {
				smallest = 1 + i
			}
		}
		if len(encoded) <= d.raisesBytes {
			copy(d.raises[:], encoded)
			return
		}
		merge(smallest)
	}
}

// countsAt reports whether a grant still counts at a time.
func countsAt(now, granted command.Time, periodMs int64) bool {
	length := stepLength(periodMs)
	return now/length-granted/length <= slidingSteps
}

func (slidingMeter) note(d *draw, op *command.Op, c *cell) {
	var space [slidingSteps + 2]grant
	d.setGrants(append(d.grants(space[:0]), grant{c.now, op.N}), op.PeriodMs)
}

func (slidingMeter) review(d *draw, op *command.Op, c *cell) bool {
	var space [slidingSteps + 1]grant
	counting := slices.DeleteFunc(d.grants(space[:0]), func(g grant) bool {
		return !c.hasGrantsOf(g.at) || !countsAt(c.now, g.at, c.slidingPeriodMs()) || !countsAt(c.now, g.at, op.PeriodMs)
	})
	if len(counting) > 0 {
		d.setGrants(counting, op.PeriodMs)
	}
	return len(counting) > 0
}

// refund begins with the oldest grant. A changed period may have moved a count to a later step, but never to an earlier one.
func (slidingMeter) refund(d *draw, op *command.Op, c *cell, unused int64) {
	var s steps
	var space [slidingSteps + 1]grant
	s.load(c, op.PeriodMs)
	for _, g := range d.grants(space[:0]) {
		back := min(unused, g.n)
		unused -= back
		for age := s.age(g.at); age >= 0 && age <= slidingSteps && back > 0; age-- {
			back = s.giveBack(age, back)
		}
	}
	s.store(c)
}

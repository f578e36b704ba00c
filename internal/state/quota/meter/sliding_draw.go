package meter

import (
	"encoding/binary"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// grant is what a hold was given in one step.
type grant struct {
	at command.Time
	n  int64
}

// grantsOf appends what can still go back, the oldest first.
func grantsOf(d *Draw, dst []grant) []grant {
	if d.Refundable == 0 {
		return dst
	}
	dst = append(dst, grant{d.At, d.Refundable})
	r := command.NewReader(d.Raises)
	for length := record.StepLength(int64(r.Uvarint())); length > 0; {
		n, steps := int64(r.Uvarint()), command.Time(r.Byte())
		if n == 0 {
			break
		}
		dst[0].n -= n
		dst = append(dst, grant{d.At - d.At%length + steps*length, n})
	}
	return dst
}

// setGrants is the reverse. Version 0.3 took holds with more checks, whose grants may not fit.
// The smallest raise then counts with the grant before it. Its refund may then leave a newer count in place of an older one, which never makes room sooner than it is due.
func setGrants(d *Draw, grants []grant, periodMs int64) {
	length := record.StepLength(periodMs)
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
		encoded, smallest := binary.AppendUvarint(make([]byte, 0, 2*len(record.Raises{})), uint64(periodMs)), len(grants)-1
		d.At, d.Refundable = grants[0].at, grants[0].n
		for i, g := range grants[1:] {
			encoded = append(binary.AppendUvarint(encoded, uint64(g.n)), byte(g.at/length-d.At/length))
			d.Refundable += g.n
			if g.n < grants[smallest].n {
				smallest = 1 + i
			}
		}
		if len(encoded) <= len(d.Raises) {
			clear(d.Raises[copy(d.Raises, encoded):])
			return
		}
		merge(smallest)
	}
}

// countsAt reports whether a grant still counts at a time.
func countsAt(now, granted command.Time, periodMs int64) bool {
	length := record.StepLength(periodMs)
	return now/length-granted/length <= record.SlidingSteps
}

func noteSliding(d *Draw, op *command.Op, c *record.Cell) {
	var space [record.SlidingSteps + 2]grant
	setGrants(d, append(grantsOf(d, space[:0]), grant{c.Now, op.N}), op.PeriodMs)
}

func reviewSliding(d *Draw, op *command.Op, c *record.Cell) bool {
	var space [record.SlidingSteps + 1]grant
	counting := slices.DeleteFunc(grantsOf(d, space[:0]), func(g grant) bool {
		return !c.HasGrantsOf(g.at) || !countsAt(c.Now, g.at, c.SlidingPeriodMs()) || !countsAt(c.Now, g.at, op.PeriodMs)
	})
	if len(counting) > 0 {
		setGrants(d, counting, op.PeriodMs)
	}
	return len(counting) > 0
}

// refundSliding begins with the oldest grant. A changed period may have moved a count to a later step, but never to an earlier one.
func refundSliding(d *Draw, op *command.Op, c *record.Cell, unused int64) {
	var s steps
	var space [record.SlidingSteps + 1]grant
	s.load(c, op.PeriodMs)
	for _, g := range grantsOf(d, space[:0]) {
		back := min(unused, g.n)
		unused -= back
		for age := s.age(g.at); age >= 0 && age <= record.SlidingSteps && back > 0; age-- {
			back = s.giveBack(age, back)
		}
	}
	s.store(c)
}

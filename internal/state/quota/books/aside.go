package books

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// asidePeriod is the last one that a key had before it moved to a calendar with periods of another length. Without it, a day
// under a daily plan would hide a month's use from the next monthly calendar.
type asidePeriod struct {
	// until is its end and the LongestMs of its calendar.
	until, end int64
	// drawn is what is gone of its allowance, apart from what the books' open period has paid.
	drawn int64
	// ahead is as in Books.
	ahead int64
}

func (p asidePeriod) lengthMs() int64 { return p.until - p.end }

func (p asidePeriod) meanMs() int64 { return meanOf(p.lengthMs()) }

func (p asidePeriod) aheadMs() int64 { return p.ahead * p.meanMs() / wholePeriod }

// earnedAt is when the allowances of its length would have run out, if each had come with a whole period.
func (p asidePeriod) earnedAt() int64 { return p.end + p.aheadMs() }

// From lapsesAt on, no period of its length reaches back to that.
func (p asidePeriod) lapsesAt() int64 { return p.until + p.aheadMs() }

// add counts a period that is being closed, if it began in this one.
func (p *asidePeriod) add(closed Period) {
	if closed.Start < p.end {
		p.drawn = record.SumOrMost(closed.Allowance, p.drawn)
	}
}

// asidePeriods has those that still matter.
type asidePeriods []asidePeriod

// maxAsideBytes holds any two. Before format 10 there may be more, which take what the closed periods leave of their room.
const maxAsideBytes = 2 * (2*7 + 9)

func (s *asidePeriods) forget(nowMs int64) {
	*s = slices.DeleteFunc(*s, func(p asidePeriod) bool { return p.lapsesAt() <= nowMs })
}

// take removes the period of a length, and returns it, or zero.
func (s *asidePeriods) take(meanMs int64) (own asidePeriod) {
	hasLength := func(p asidePeriod) bool { return p.meanMs() == meanMs }
	own = s.latest(hasLength)
	*s = slices.DeleteFunc(*s, hasLength)
	return own
}

// latest returns the chosen period that ends last, or zero.
func (s asidePeriods) latest(chosen func(asidePeriod) bool) (last asidePeriod) {
	for _, p := range s {
		if chosen(p) && p.end > last.end {
			last = p
		}
	}
	return last
}

// dropShortest is for a key that has one length too many. All the others then last as long as that one would have, so that it is refused until then.
func (s *asidePeriods) dropShortest() {
	dropped := slices.MinFunc(*s, func(p, q asidePeriod) int { return cmp.Compare(p.meanMs(), q.meanMs()) })
	*s = slices.DeleteFunc(*s, func(p asidePeriod) bool { return p == dropped })
	for i := range *s {
		p := &(*s)[i]
		laterMs := max(dropped.lapsesAt()-p.lapsesAt(), 0)
		p.end += laterMs
		p.until += laterMs
	}
}

// keep drops all but so many, the shortest first.
func (s *asidePeriods) keep(most int) {
	if len(*s) > most {
		slices.SortStableFunc(*s, func(p, q asidePeriod) int { return cmp.Compare(q.lengthMs(), p.lengthMs()) })
		*s = (*s)[:most]
	}
}

func (s asidePeriods) append(dst []byte) []byte {
	var end int64
	for _, p := range s {
		dst = binary.AppendUvarint(binary.AppendUvarint(binary.AppendVarint(dst, p.end-end), uint64(p.until-p.end)), uint64(p.drawn))
		end = p.end
	}
	return dst
}

func (s *asidePeriods) decode(r *command.Reader, count uint64) {
	var end int64
	for range count {
		end += r.Varint()
		*s = append(*s, asidePeriod{until: end + int64(r.Uvarint()), end: end, drawn: int64(r.Uvarint())})
	}
}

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
	// From until on, no period of its length reaches back to its end.
	until, end int64
	// drawn is what is gone of its allowance, apart from what the books' open period has paid.
	drawn int64
}

func (p asidePeriod) lengthMs() int64 { return p.until - p.end }

// add counts a period that is being closed, if it began in this one.
func (p *asidePeriod) add(closed Period) {
	if closed.Start < p.end {
		p.drawn = record.SumOrMost(p.drawn, closed.Allowance)
	}
}

// asidePeriods has those that still matter.
type asidePeriods []asidePeriod

// maxAsideBytes holds any two. Before format 10 there may be more, which take what the closed periods leave of their room.
const maxAsideBytes = 2 * (2*7 + 9)

func (s *asidePeriods) forget(nowMs int64) {
	*s = slices.DeleteFunc(*s, func(p asidePeriod) bool { return p.until <= nowMs })
}

// take removes the periods of about a length, and returns the latest, or zero.
func (s *asidePeriods) take(lengthMs int64) (last asidePeriod) {
	isAlike := func(p asidePeriod) bool { return areAlike(p.lengthMs(), lengthMs) }
	for _, p := range *s {
		if isAlike(p) && p.end >= last.end {
			last = p
		}
	}
	*s = slices.DeleteFunc(*s, isAlike)
	return last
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
		*s = append(*s, asidePeriod{end + int64(r.Uvarint()), end, int64(r.Uvarint())})
	}
}

package quota

import (
	"encoding/binary"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// slowerPeriod is the last one that a key had before it moved to a calendar with shorter periods. Without it, a day
// under a daily plan would hide a month's use from the next monthly calendar.
type slowerPeriod struct {
	// From until on, no period of its length reaches back to its end.
	until, end, drawn int64
}

// slowerPeriods has those that still matter, and then zeros. The last stands for any number, and errs towards carrying too much.
type slowerPeriods [2]slowerPeriod

const maxSlowerBytes = 2 * (2*7 + 9)

func (s *slowerPeriods) add(p slowerPeriod) {
	to := &s[oneIf(s[0].until != 0)]
	*to = slowerPeriod{max(to.until, p.until), max(to.end, p.end), max(to.drawn, p.drawn)}
}

func (s *slowerPeriods) forget(nowMs int64) {
	var kept slowerPeriods
	for _, p := range s {
		if p.until > nowMs {
			kept.add(p)
		}
	}
	*s = kept
}

// carriedInto is what counts against a calendar's present period, given its start.
func (s *slowerPeriods) carriedInto(start, nowMs int64) (carried int64) {
	for _, p := range s {
		if start < p.end && p.end <= nowMs {
			carried = max(carried, p.drawn)
		}
	}
	return carried
}

func (s *slowerPeriods) append(dst []byte) []byte {
	for _, p := range s {
		if dst = binary.AppendUvarint(dst, uint64(p.until)); p.until == 0 {
			break
		}
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(p.end)), uint64(p.drawn))
	}
	return dst
}

func (s *slowerPeriods) decode(r *command.Reader) {
	*s = slowerPeriods{}
	for i := range s {
		if s[i].until = int64(r.Uvarint()); s[i].until == 0 {
			break
		}
		s[i].end, s[i].drawn = int64(r.Uvarint()), int64(r.Uvarint())
	}
}

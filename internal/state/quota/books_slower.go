package quota

import (
	"encoding/binary"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// slowerPeriod is the last one that a key had before it moved to a calendar with shorter periods. Without it, a day
// under a daily plan would hide a month's use from the next monthly calendar.
type slowerPeriod struct {
	// From until on, no period of its length reaches back to its end.
	until, end, drawn int64
}

// slowerPeriods has those that still matter, the oldest first.
type slowerPeriods []slowerPeriod

// maxSlowerBytes holds any two. More take what the closed periods leave of their room.
const maxSlowerBytes = 2 * (2*7 + 9)

// join has one stand for itself and the next. That errs towards carrying too much.
func (s *slowerPeriods) join(i int) {
	p, q := (*s)[i], (*s)[i+1]
	*s = slices.Replace(*s, i, i+2, slowerPeriod{max(p.until, q.until), max(p.end, q.end), max(p.drawn, q.drawn)})
}

// fit joins those that err least by it, until they take no more than so many bytes.
func (s *slowerPeriods) fit(bytes int) {
	excess := func(i int) int64 { return (*s)[i].drawn - (*s)[i+1].drawn }
	for len(*s) > 1 && len(s.append(nil)) > bytes {
		least := 0
		for i := range len(*s) - 1 {
			if excess(i) < excess(least) {
				least = i
			}
		}
		s.join(least)
	}
}

func (s *slowerPeriods) forget(nowMs int64) {
	*s = slices.DeleteFunc(*s, func(p slowerPeriod) bool { return p.until <= nowMs })
}

// carriedInto is what counts against a calendar's present period, given its start.
func (s slowerPeriods) carriedInto(start, nowMs int64) (carried int64) {
	for _, p := range s {
		if start < p.end && p.end <= nowMs {
			carried = max(carried, p.drawn)
		}
	}
	return carried
}

func (s slowerPeriods) append(dst []byte) []byte {
	var end int64
	for _, p := range s {
		dst = binary.AppendUvarint(binary.AppendUvarint(binary.AppendVarint(dst, p.end-end), uint64(p.until-p.end)), uint64(p.drawn))
		end = p.end
	}
	return dst
}

func (s *slowerPeriods) decode(r *command.Reader, count uint64) {
	var end int64
	for range count {
		end += r.Varint()
		*s = append(*s, slowerPeriod{end + int64(r.Uvarint()), end, int64(r.Uvarint())})
	}
}

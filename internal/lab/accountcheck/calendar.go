package accountcheck

import "time"

// A calendar says when periods turn. An every of 0 stands for months.
type calendar struct{ every, from int64 }

func calendarOf(o options) calendar { return calendar{o.number("every", 0), o.number("from", 0)} }

// around returns the last turn that is not after now, and the next.
func (c calendar) around(now int64) (start, end int64) {
	roughly := c.every
	if roughly == 0 {
		roughly = 30 * day
	}
	n := (now - c.from) / roughly
	for c.turn(n) > now {
		n--
	}
	for c.turn(n+1) <= now {
		n++
	}
	return c.turn(n), c.turn(n + 1)
}

// isLike reports whether another has the same turns. Those of months show all their differences within a year.
func (c calendar) isLike(other calendar) bool {
	for n := range int64(13) {
		if start, end := other.around(c.turn(n)); start != c.turn(n) || end != c.turn(n+1) {
			return false
		}
	}
	return true
}

// turn returns the time that lies n periods after from.
func (c calendar) turn(n int64) int64 {
	if c.every != 0 {
		return c.from + n*c.every
	}
	from := time.UnixMilli(c.from).UTC()
	first := time.Date(from.Year(), from.Month()+time.Month(n), 1, 0, 0, 0, 0, time.UTC)
	days := first.AddDate(0, 1, -1).Day()
	return first.AddDate(0, 0, min(from.Day(), days)-1).UnixMilli() + c.from%day
}

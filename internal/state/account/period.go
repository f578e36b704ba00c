package account

import "time"

// schedule says when a customer's periods turn: at from, plus or minus any multiple of every.
type schedule struct{ every, from int64 }

// around returns the last turn that is not after a time, and the first that is.
func (s schedule) around(now int64) (start, end int64) {
	if s.every != everyMonth {
		start = now - ((now-s.from)%s.every+s.every)%s.every
		return start, start + s.every
	}
	year, month, _ := time.UnixMilli(now).UTC().Date()
	if s.turnIn(year, month) > now {
		month--
	}
	return s.turnIn(year, month), s.turnIn(year, month+1)
}

// turnsWith reports whether two schedules have all the same turns.
func (s schedule) turnsWith(other schedule) bool {
	switch {
	case s.every != other.every:
		return false
	case s.every != everyMonth:
		return (s.from-other.from)%s.every == 0
	}
	return s.dayOfMonth() == other.dayOfMonth() && s.from%day == other.from%day
}

func (s schedule) dayOfMonth() int { return time.UnixMilli(s.from).UTC().Day() }

// turnIn takes the last day of a month that is too short. The month may be out of range, as for time.Date.
func (s schedule) turnIn(year int, month time.Month) int64 {
	lastDay := time.Date(year, month+1, 0, 0, 0, 0, 0, time.UTC).Day()
	dayOfMonth := min(s.dayOfMonth(), lastDay)
	return time.Date(year, month, dayOfMonth, 0, 0, 0, 0, time.UTC).UnixMilli() + s.from%day
}

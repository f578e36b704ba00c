package command

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"
)

// Unit is the length of a Calendar's periods. The values are part of the disk format.
type Unit uint8

// The units. All but the last go from one local midnight to another.
const (
	Monthly Unit = iota
	Weekly
	Daily
	// Fixed periods have one length, and count from the Unix epoch as windows do.
	Fixed
)

var unitNames = [...]string{Monthly: "month", Weekly: "week", Daily: "day", Fixed: "fixed"}

func (u Unit) String() string { return unitNames[u] }

// UnitNamed is the reverse of String.
func UnitNamed(name string) (u Unit, ok bool) {
	for u, known := range unitNames {
		if name == known {
			return Unit(u), true
		}
	}
	return 0, false
}

// Calendar divides all time into periods. Its times are Unix milliseconds.
type Calendar struct {
	Unit     Unit
	LengthMs int64 // only if Fixed
	// From is the day of the month on which periods begin, or of the week, where 1 is Monday.
	// Zero means 1. A month that has no such day uses its last.
	From int64
	Zone Zone
}

// Zone is a time zone's offsets from UTC. They are looked up once, by whoever sets a plan, so replicas agree
// on them whatever zone databases they have. The zero value is UTC.
type Zone struct {
	Name []byte
	// offsets has the first offset, and then each change: its distance from the one before, and the new offset. All are in minutes.
	offsets []byte
}

const (
	minuteMs = 60_000
	dayMs    = 24 * 60 * minuteMs

	// A Zone knows the changes between these years. The offsets at either end hold beyond it.
	firstZoneYear, lastZoneYear = 2020, 2100

	maxZoneNameBytes = 64
	maxOffsetsBytes  = 2000
)

// ZoneOf reads a zone's changes. Nil is UTC.
func ZoneOf(place *time.Location) Zone {
	if place == nil || place == time.UTC {
		return Zone{}
	}
	at := time.Date(firstZoneYear, 1, 1, 0, 0, 0, 0, time.UTC).In(place)
	_, offset := at.Zone()
	z, changed := Zone{[]byte(place.String()), binary.AppendVarint(nil, int64(offset/60))}, int64(0)
	for _, end := at.ZoneBounds(); !end.IsZero() && end.Year() <= lastZoneYear; _, end = at.ZoneBounds() {
		if !end.After(at) { // package time ends a leap year's last stretch a day early
			end = at.Add(24 * time.Hour)
		}
		at = end
		if _, next := at.Zone(); next != offset {
			z.offsets = binary.AppendVarint(binary.AppendUvarint(z.offsets, uint64(at.Unix()/60-changed)), int64(next/60))
			offset, changed = next, at.Unix()/60
		}
	}
	return z
}

// reaches returns the first time at which the zone's clocks show a local time, or have skipped it.
func (z Zone) reaches(local int64) int64 {
	r := Reader{data: z.offsets}
	for from, until := int64(math.MinInt64), int64(0); ; from = until {
		at := max(local-r.Varint()*minuteMs, from)
		if r.Done() {
			return at
		}
		if until += int64(r.Uvarint()) * minuteMs; at < until {
			return at
		}
	}
}

func (z Zone) valid() bool {
	const mostMinutesAhead, longestMinutes = 18 * 60, 1 << 30
	ok := len(z.Name) <= maxZoneNameBytes && len(z.offsets) <= maxOffsetsBytes
	r := Reader{data: z.offsets}
	for first := true; ok && !r.Done(); first = false {
		ok = first || r.Uvarint() <= longestMinutes
		offset := r.Varint()
		ok = ok && offset >= -mostMinutesAhead && offset <= mostMinutesAhead
	}
	return ok && !r.broken
}

// Period returns the one that has a time, which is not negative: start <= at < end.
func (c *Calendar) Period(at int64) (start, end int64) {
	if c.Unit == Fixed {
		return at - at%c.LengthMs, at - at%c.LengthMs + c.LengthMs
	}
	n := at/dayMs - 1 // the number of a period that has surely begun
	switch date := time.UnixMilli(at).UTC(); c.Unit {
	case Weekly:
		n = n/7 - 2
	case Monthly:
		n = int64(date.Year()-1970)*12 + int64(date.Month()) - 3
	}
	for end = math.MinInt64; end <= at; n++ {
		start, end = end, c.Zone.reaches(c.localStart(n))
	}
	return start, end
}

// localStart is the midnight at which the n-th period after 1970 begins.
func (c *Calendar) localStart(n int64) int64 {
	const firstMonday = 4
	days := max(c.From, 1) - 1
	switch c.Unit {
	case Daily:
		return n * dayMs
	case Weekly:
		return (firstMonday + 7*n + days) * dayMs
	}
	month := time.Date(1970, time.January+time.Month(n), 1, 0, 0, 0, 0, time.UTC)
	return min(month.UnixMilli()+days*dayMs, month.AddDate(0, 1, -1).UnixMilli())
}

// LongestMs is at least as long as any period.
func (c *Calendar) LongestMs() int64 {
	const clockChangeMs = 3 * 60 * minuteMs
	if c.Unit == Fixed {
		return c.LengthMs
	}
	return [...]int64{Monthly: 31, Weekly: 7, Daily: 1}[c.Unit]*dayMs + clockChangeMs
}

// MeanMs is the length of its periods in the long run.
func (c *Calendar) MeanMs() int64 {
	if c.Unit == Fixed {
		return c.LengthMs
	}
	const daysIn400Years, monthsIn400Years = 146097, 4800
	return [...]int64{Monthly: daysIn400Years * dayMs / monthsIn400Years, Weekly: 7 * dayMs, Daily: dayMs}[c.Unit]
}

func (c *Calendar) validate() error {
	switch {
	case c.Unit > Fixed || !c.Zone.valid():
		return errMalformed
	case c.Unit == Fixed && !validPeriod(c.LengthMs):
		return errPeriod
	case c.Unit != Fixed && c.LengthMs != 0:
		return fmt.Errorf("a plan that renews every %v takes no period in ms", c.Unit)
	case c.Unit == Fixed && len(c.Zone.Name) > 0:
		return errors.New("a zone needs a plan that renews every day, week or month")
	case c.Unit == Monthly && uint64(c.From) > 31:
		return errors.New("from must be a day of the month, 1 to 31")
	case c.Unit == Weekly && uint64(c.From) > 7:
		return errors.New("from must be a day of the week, 1 (Monday) to 7")
	case c.Unit > Weekly && c.From != 0:
		return errors.New("from needs a plan that renews every week or month")
	}
	return nil
}

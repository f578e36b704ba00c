package command

import (
	"math/rand/v2"
	"testing"
	"time"
	_ "time/tzdata"
)

func zoneNamed(t *testing.T, name string) *time.Location {
	place, err := time.LoadLocation(name)
	if err != nil {
		t.Fatal(err)
	}
	return place
}

func TestPeriods(t *testing.T) {
	for _, c := range []struct {
		what, zone     string
		unit           Unit
		from           int64
		at, start, end string
	}{
		{"a day of 23 hours", "Europe/Stockholm", Daily, 0, "2027-03-28 12:00", "2027-03-27 23:00", "2027-03-28 22:00"},
		{"a day of 25 hours", "America/New_York", Daily, 0, "2027-11-07 12:00", "2027-11-07 04:00", "2027-11-08 05:00"},
		{"a skipped midnight", "America/Havana", Daily, 0, "2023-03-12 12:00", "2023-03-12 05:00", "2023-03-13 04:00"},
		{"a repeated midnight", "America/Havana", Daily, 0, "2023-11-05 05:00", "2023-11-05 04:00", "2023-11-06 05:00"},
		{"a repeated last hour", "America/Santiago", Daily, 0, "2023-04-02 03:30", "2023-04-01 03:00", "2023-04-02 04:00"},
		{"a week from Monday", "UTC", Weekly, 0, "2027-01-17 23:59", "2027-01-11 00:00", "2027-01-18 00:00"},
		{"a week from Sunday", "Asia/Kathmandu", Weekly, 7, "2027-01-16 18:15", "2027-01-16 18:15", "2027-01-23 18:15"},
		{"the 31st in February", "UTC", Monthly, 31, "2027-02-27 23:59", "2027-01-31 00:00", "2027-02-28 00:00"},
		{"the 31st after February", "UTC", Monthly, 31, "2027-02-28 00:00", "2027-02-28 00:00", "2027-03-31 00:00"},
		{"the 31st in a leap year", "UTC", Monthly, 31, "2028-02-28 12:00", "2028-01-31 00:00", "2028-02-29 00:00"},
		{"the 29th in 2100", "UTC", Monthly, 29, "2100-03-01 00:00", "2100-02-28 00:00", "2100-03-29 00:00"},
		{"a new year that comes early", "Pacific/Kiritimati", Monthly, 1, "2027-12-31 10:00", "2027-12-31 10:00", "2028-01-31 10:00"},
		{"the epoch", "UTC", Monthly, 15, "1970-01-01 00:00", "1969-12-15 00:00", "1970-01-15 00:00"},
	} {
		const layout = "2006-01-02 15:04"
		at, _ := time.Parse(layout, c.at)
		calendar := Calendar{Unit: c.unit, From: c.from, Zone: ZoneOf(zoneNamed(t, c.zone))}
		start, end := calendar.Period(at.UnixMilli())
		if from, to := time.UnixMilli(start).UTC().Format(layout), time.UnixMilli(end).UTC().Format(layout); from != c.start || to != c.end {
			t.Errorf("%s: %s to %s, and not %s to %s", c.what, from, to, c.start, c.end)
		}
	}
}

// Package time, with its whole database, says which local day each end of a period is in.
func TestPeriodsFollowEachOtherAtLocalMidnights(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"Europe/Dublin", "America/Santiago", "America/Havana", "Africa/Casablanca", "Asia/Gaza", "Australia/Lord_Howe", "Pacific/Pago_Pago", "Pacific/Chatham"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(1, 1))
			place := zoneNamed(t, name)
			for _, c := range []Calendar{{Unit: Daily}, {Unit: Weekly, From: 1 + random.Int64N(7)}, {From: 1}, {From: 29}, {From: 31}} {
				c.Zone = ZoneOf(place)
				if err := SetPlan([]byte("p"), &Plan{Calendar: c}).Append(nil).Validate(); err != nil {
					t.Fatalf("%s: %v", name, err)
				}
				_, start := c.Period(time.Date(firstZoneYear, 2, 1, 0, 0, 0, 0, time.UTC).UnixMilli())
				for time.UnixMilli(start).Year() < lastZoneYear {
					_, end := c.Period(start)
					for _, at := range []int64{start, start + random.Int64N(end-start), end - 1} {
						if from, to := c.Period(at); from != start || to != end || end-start > c.LongestMs() {
							t.Fatalf("%s, %v from %d: %d is in %d to %d, and not %d to %d", name, c.Unit, c.From, at, from, to, start, end)
						}
					}
					if day := time.UnixMilli(start).In(place); !beginsPeriod(&c, day) || day.Add(-time.Millisecond).Day() == day.Day() {
						t.Fatalf("%s, %v from %d: a period begins at %v", name, c.Unit, c.From, day)
					}
					start = end
				}
			}
		})
	}
}

func beginsPeriod(c *Calendar, day time.Time) bool {
	switch c.Unit {
	case Weekly:
		return int64(day.Weekday()) == c.From%7
	case Monthly:
		return day.Day() == min(int(c.From), time.Date(day.Year(), day.Month()+1, 0, 12, 0, 0, 0, time.UTC).Day())
	}
	return true
}

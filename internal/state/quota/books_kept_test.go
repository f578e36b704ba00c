package quota

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/books"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
)

var hourly = command.Calendar{Unit: command.Fixed, LengthMs: books.HourMs}

// A job that invoices once a day must find the month's row.
func TestShortPeriodsDoNotPushALongOneOutOfTheBooks(t *testing.T) {
	y := calendarYear{t, machineIn(format.Ten)}
	y.setPlan("month", 1000, monthsAt(0))
	y.setPlan("hour", 100, hourly)
	y.expect("01-05 12", "spend 900 b=month", "[1 ")
	spendHours := func(date string) (monthsRow []int64) {
		for hour := 10; hour < 20; hour++ {
			y.expect(fmt.Sprint(date, " ", hour), "spend 1 b=hour", "[1 99 ")
		}
		y.m.Barrier(dateOf(t, date+" 19"))
		return listedPeriods(y.m)[int64(dateOf(t, "01-01 00")/command.Millisecond)]
	}
	for _, date := range []string{"01-10", "01-11", "01-28"} {
		if row := spendHours(date); row == nil || row[3] != 900 {
			t.Errorf("on %s the month's row is %v", date, row)
		}
	}
	var lacking []byte
	for _, chunk := range stateOf(y.m).chunks {
		_ = entry.Read(chunk, func(e *entry.Entry) error {
			lacking = append(lacking, e.MayLackPeriodAfter(dateOf(t, "01-28 12"))...)
			return nil
		})
	}
	if string(lacking) != "b" {
		t.Error("the month's row hides from a rewind that the hours behind it are forgotten")
	}
	if row := spendHours("01-30"); row != nil {
		t.Errorf("%v is still kept", row)
	}
}

func TestShortPeriodsWithinALongOneShareARowADay(t *testing.T) {
	y := calendarYear{t, NewMachine(worldConfig)}
	y.setPlan("month", 1000, monthsAt(0))
	y.setPlan("hour", 100, hourly)
	y.expect("01-05 12", "spend 100 b=month", "[1 900 ")
	for _, date := range []string{"01-10", "01-11"} {
		for hour := 10; hour < 20; hour++ {
			y.expect(fmt.Sprint(date, " ", hour), "spend 30 b=hour", "[1 70 30 3600000 ")
			y.m = twinOf(t, y.m)
		}
	}
	y.expect("01-11 19", "spend 50 b=hour refund", "[1 100 30 ") // only what this hour has paid
	y.expect("01-11 20", "spend 10 b=month", "[1 320 ")
	y.m.Barrier(dateOf(t, "01-11 20"))
	ms := func(date string) int64 { return int64(dateOf(t, date) / command.Millisecond) }
	want := map[int64][]int64{
		ms("01-01 00"): {ms("01-01 00"), ms("01-10 10"), 1, 100, 100, 0, 0},
		ms("01-10 10"): {ms("01-10 10"), ms("01-11 10"), 1, 300, 300, 0, 0},
		ms("01-11 10"): {ms("01-11 10"), ms("02-01 00"), 0, 280, 280, 0, 0},
	}
	if got := listedPeriods(y.m); fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("the books have %v, and not %v", got, want)
	}
}

func TestACallThatHasRunIsChargedThoughItsKeyCannotTakeShorterPeriods(t *testing.T) {
	forced := command.Spend{N: 7, Options: command.FlagForce, Sources: []command.Source{{Key: []byte("b"), Plan: []byte("p")}}}
	var report []command.Command
	for op := range forced.Ops {
		report = append(report, op.Append(nil))
	}
	for name, charge := range map[string]command.Command{"a close": parse("close call 30000 spend 7 b=p"), "a report": groupOf(command.KindAll, report...)} {
		for _, date := range []string{"01-14 13", "01-15 13"} { // in the open period, and after it
			y := calendarYear{t, NewMachine(worldConfig)}
			for i, unit := range []command.Unit{command.Monthly, command.Weekly, command.Daily} {
				y.setPlan("p", 100, command.Calendar{Unit: unit})
				y.expect(fmt.Sprint("01-1", 2*i, " 12"), "spend 1 b=p", "[1 ")
			}
			y.expect("01-14 12", "hold call 7200000 spend 9 b=p", "[1 ")
			y.setPlan("p", 100, hourly)
			reply := apply(y.m, charge, dateOf(t, date))
			var used int64
			for _, row := range listedPeriods(y.m) {
				used += row[4]
			}
			if used != 10 {
				t.Errorf("on %s, %s gets %v, and allowances have paid %d", date, name, reply, used)
			}
			y.expect(date, "spend 1 b=p", "ERR the key has had three longer periods")
		}
	}
}

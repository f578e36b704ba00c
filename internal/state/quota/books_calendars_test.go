package quota

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/books"
)

// The key has used 90 in a period that ended before that of its last plan began.
func TestBooksRememberEachMoveToShorterPeriods(t *testing.T) {
	for activatedAt, want := range []string{"[1 99 ", "[1 99 ", "[1 99 ", "[1 99 ", "[1 10 "} {
		m, start := machineIn(format.Eight), epoch-epoch%(3600*command.Second)+3600*command.Second
		for i, step := range []struct{ atS, periodS, n int64 }{{0, 3600, 1}, {3600, 600, 90}, {4200, 100, 1}, {4300, 10, 1}} {
			if i == activatedAt {
				m.SetFormat(format.Nine)
			}
			apply(m, parse(fmt.Sprint("plan set p", i, " 100 0 ", 1000*step.periodS)), start)
			apply(m, parse(fmt.Sprint("spend ", step.n, " k=p", i)), start.PlusMs(1000*step.atS))
		}
		apply(m, parse("plan set last 100 0 200000"), start)
		if err := errUnlessReplyBegins(m, "spend 0 k=last", start.PlusMs(4310_000), want); err != nil {
			t.Errorf("with format 9 from step %d: %v", activatedAt, err)
		}
	}
}

// calendarYear is a machine whose key k is spent under plans, on dates in 2031.
type calendarYear struct {
	t *testing.T
	m *Machine
}

func dateOf(t *testing.T, date string) command.Time {
	on, err := time.Parse("2006-01-02 15", "2031-"+date)
	if err != nil {
		t.Fatal(err)
	}
	return command.Time(on.UnixNano())
}

func (y calendarYear) setPlan(name string, allowance int64, calendar command.Calendar) {
	apply(y.m, command.SetPlan([]byte(name), &command.Plan{Allowance: allowance, Calendar: calendar}).Append(nil), epoch)
}

func (y calendarYear) expect(date, line, want string) {
	y.t.Helper()
	if err := errUnlessReplyBegins(y.m, line, dateOf(y.t, date), want); err != nil {
		y.t.Errorf("on %s, %v", date, err)
	}
}

func monthsAt(hoursEast int) command.Calendar {
	return command.Calendar{Zone: command.ZoneOf(time.FixedZone("z", 3600*hoursEast))}
}

func TestALeadInThatIsMostOfAPeriodHasAnAllowance(t *testing.T) {
	for name, c := range map[string]struct {
		next command.Calendar
		// left is what there is on 2 February.
		left string
	}{
		"one hour east":      {monthsAt(1), "1000"},
		"one hour west":      {monthsAt(-1), "1000"},
		"from the 25th":      {command.Calendar{From: 25}, "1000"},
		"from the 10th":      {command.Calendar{From: 10}, "100"},
		"by way of each day": {monthsAt(5), "1000"},
	} {
		t.Run(name, func(t *testing.T) {
			y := calendarYear{t, NewMachine(worldConfig)}
			y.setPlan("p", 1000, monthsAt(0))
			y.expect("01-10 12", "spend 900 k=p", "[1 100 ")
			if strings.HasPrefix(name, "by way") {
				y.setPlan("p", 10, command.Calendar{Unit: command.Daily})
				y.expect("01-20 12", "spend 10 k=p", "[1 0 ")
			}
			y.setPlan("p", 1000, c.next)
			y.expect("02-02 12", "spend 0 k=p", "[1 "+c.left+" ")
			y.expect("02-02 12", "spend "+c.left+" k=p", "[1 0 ")
			y.expect("03-02 12", "spend 0 k=p", "[1 1000 ")
		})
	}
}

func TestAMoveToSlightlyLongerPeriodsCostsNoAllowance(t *testing.T) {
	y := calendarYear{t, NewMachine(worldConfig)}
	y.setPlan("p", 1000, command.Calendar{Unit: command.Fixed, LengthMs: 24 * books.HourMs})
	y.expect("01-10 12", "spend 900 k=p", "[1 100 ")
	y.setPlan("p", 1000, command.Calendar{Unit: command.Daily, Zone: monthsAt(10).Zone})
	y.expect("01-10 15", "spend 1 k=p", "[1 99 1 32400000 ")
	y.expect("01-11 00", "spend 1 k=p", "[1 999 1 50400000 ")

	y.setPlan("p", 1000, command.Calendar{Unit: command.Fixed, LengthMs: 30 * 24 * books.HourMs})
	y.expect("02-10 12", "spend 900 m=p", "[1 100 ") // until 12 March
	y.setPlan("p", 1000, command.Calendar{From: 10})
	y.expect("03-11 12", "spend 1 m=p", "[1 99 ")
	y.expect("03-12 12", "spend 1 m=p", "[1 999 ")
}

func TestALengthBetweenTwoGivesNoAllowanceAgain(t *testing.T) {
	y := calendarYear{t, NewMachine(worldConfig)}
	y.setPlan("month", 1000, monthsAt(0))
	y.setPlan("d7", 10, command.Calendar{Unit: command.Weekly})
	y.setPlan("d14", 10, command.Calendar{Unit: command.Fixed, LengthMs: 14 * 24 * books.HourMs})
	y.setPlan("d21", 10, command.Calendar{Unit: command.Fixed, LengthMs: 21 * 24 * books.HourMs})
	y.expect("01-01 12", "spend 1000 k=month", "[1 0 ")
	for _, plan := range []string{"d7", "d14", "d21"} {
		y.m = twinOf(t, y.m)
		apply(y.m, parse("spend 1 k="+plan+" force"), dateOf(t, "01-20 12"))
	}
	y.expect("01-20 12", "spend 0 k=month", "[1 0 ")
}

func TestShorterPeriodsBeginAtOnce(t *testing.T) {
	y := calendarYear{t, NewMachine(worldConfig)}
	y.setPlan("month", 1000, monthsAt(0))
	y.setPlan("day", 100, command.Calendar{Unit: command.Daily})
	y.expect("01-10 12", "spend 300 b=month", "[1 700 ")
	y.expect("01-12 12", "spend 60 b=day", "[1 40 60 43200000 ")
	// Gateways that disagree on the plan get no allowance twice, and push no row out of the books.
	for i := range 5 {
		y.expect("01-12 13", "spend 1 b=month", fmt.Sprintf("[1 %d ", 639-2*i))
		y.expect("01-12 13", "spend 1 b=day", fmt.Sprintf("[1 %d ", 38-2*i))
	}
	y.expect("01-13 12", "spend 100 b=day", "[1 0 ")
	y.expect("01-20 12", "spend 0 b=month", "[1 530 ")
	y.m.Barrier(dateOf(t, "01-20 12"))
	ms := func(date string) int64 { return int64(dateOf(t, date) / command.Millisecond) }
	want := map[int64][]int64{}
	for _, row := range []struct {
		start, end string
		used       int64
	}{{"01-01 00", "01-12 12", 300}, {"01-12 12", "01-13 00", 70}, {"01-13 00", "01-14 00", 100}} {
		want[ms(row.start)] = []int64{ms(row.start), ms(row.end), 1, row.used, row.used, 0, 0}
	}
	if got := listedPeriods(y.m); fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("the books have %v, and not %v", got, want)
	}
}

func TestAThirdMoveToShorterPeriodsWaitsForAnEarlierOneToLapse(t *testing.T) {
	y := calendarYear{t, NewMachine(worldConfig)}
	for i, unit := range []command.Unit{command.Monthly, command.Weekly, command.Daily} {
		y.setPlan("p", 100, command.Calendar{Unit: unit})
		y.expect(fmt.Sprint("01-1", 2*i, " 12"), "spend 1 b=p", "[1 ")
	}
	y.setPlan("p", 100, command.Calendar{Unit: command.Fixed, LengthMs: books.HourMs})
	before := listedPeriods(y.m)
	y.expect("01-14 12", "spend 1 b=p", "ERR the key has had three longer periods; it can take shorter ones from 2031-01-16T03:00:00Z")
	if after := listedPeriods(y.m); fmt.Sprint(after) != fmt.Sprint(before) {
		t.Errorf("the refusal has changed %v to %v", before, after)
	}
	y.expect("01-16 03", "spend 1 b=p", "[1 99 ")
}

// A spender takes all that it can, under any of the plans at any time. Those of each length have
// an allowance so much larger than the shorter ones that what it gets shows how often it has had each.
func TestNoChangesOfCalendarGainAllowances(t *testing.T) {
	t.Parallel()
	const days, month, week, perDay = 3000, 1e15, 1e10, 1e5
	for seed := range uint64(40) {
		w, y := newWorld(seed), calendarYear{t, NewMachine(worldConfig)}
		for i := range 28 {
			y.setPlan(fmt.Sprint("m", i), month, command.Calendar{From: int64(1 + i)})
			y.setPlan(fmt.Sprint("w", i), week, command.Calendar{Unit: command.Weekly, From: int64(1 + i%7)})
			y.setPlan(fmt.Sprint("d", i), perDay, command.Calendar{Unit: command.Daily, Zone: monthsAt(i - 14).Zone})
			y.setPlan(fmt.Sprint("h", i), 1, command.Calendar{Unit: command.Fixed, LengthMs: books.HourMs})
		}
		lengths, got := []string{"m", "mw", "md", "wd", "mwd", "mwdh", "d", "w"}[seed%8], map[byte]int64{}
		for hour := 0; hour < 24*days; hour += 1 + w.IntN(pick(w, 3, 20)) {
			length := lengths[w.IntN(len(lengths))]
			line := fmt.Sprintf("spend %d k=%c%d upto", int64(month), length, w.IntN(28))
			spent, _ := apply(y.m, parse(line), epoch.PlusMs(int64(hour)*books.HourMs)).Spent()
			got[length] += spent.Amount
		}
		for length, allowed := range map[byte]float64{'m': month * (days/30.43 + 2), 'w': week * (days/7 + 3), 'd': perDay * (days + 3)} {
			if float64(got[length]) > allowed {
				t.Errorf("seed %d: among %s, the plans %c gave %.3f times their due", seed, lengths, length, float64(got[length])/allowed)
			}
		}
	}
}

func TestASmallerAllowanceRaisesItsAlertsOnce(t *testing.T) {
	m := NewMachine(feedConfig)
	for i, step := range []struct{ line, alerts string }{
		{"plan set p 1000 0 100000", ""}, {"spend 450 k=p", ""},
		{"plan set p 500 0 100000", ""}, {"spend 0 k=p", ""}, {"spend 10 k=p", "80"}, {"spend 10 k=p", "80"},
		{"plan set p 400 0 100000", "80"}, {"spend 10 k=p", "80 100"}, {"spend 10 k=p", "80 100"},
	} {
		apply(m, parse(step.line), at(int64(i)))
		m.Barrier(at(int64(i)))
		var percents []string
		lines, _ := feedOf(t, m)
		for _, line := range lines {
			if words := strings.Fields(line); words[1] == "threshold" {
				percents = append(percents, words[3])
			}
		}
		if got := strings.Join(percents, " "); got != step.alerts {
			t.Fatalf("after %s the feed has the thresholds %q, and not %q", step.line, got, step.alerts)
		}
		m = restore(t, feedConfig, stateOf(m))
	}
}

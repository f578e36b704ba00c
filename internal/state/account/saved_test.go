package account_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/account/accounttest"
)

// onDay100 counts from that day's midnight.
func onDay100(d time.Duration) int64 { return (100*24*time.Hour + d).Milliseconds() }

func TestARewindGivesNoDaysLimitTwice(t *testing.T) {
	const hour = time.Hour
	for name, c := range map[string]struct {
		usedAt, takenAt, restoredTo time.Duration
		isUsedUp                    bool
	}{
		"within the day":              {hour / 2, 11 * hour, 10 * hour, true},
		"idle while midnight passed":  {hour / 2, 24*hour + hour/2, 23 * hour, true},
		"used in the time ahead":      {25 * hour, 26 * hour, 2 * hour, true},
		"used on the day before that": {-hour, 11 * hour, 10 * hour, false},
	} {
		for _, path := range []string{"acme", "acme/ann"} {
			s := accounttest.New()
			isGranted := func(at time.Duration) bool {
				v, _ := account.VerdictOf(do(s, onDay100(at), "th.charge "+path+" tokens 1000"))
				return v.Granted
			}
			do(s, onDay100(-2*hour), "th.account set acme")
			do(s, onDay100(-2*hour), "th.account set "+path+" tokens/day 1000")
			if !isGranted(c.usedAt) {
				t.Fatalf("%s: the first charge is refused", name)
			}
			for record, value := range s.Records {
				s.Records[record] = account.Shifted([]byte(record), value, onDay100(c.takenAt), (c.restoredTo - c.takenAt).Milliseconds())
			}
			if isGranted(c.restoredTo) == c.isUsedUp || isGranted(24*hour-time.Millisecond) || !isGranted(24*hour) {
				t.Errorf("%s: %s does not get its limit once a day", name, path)
			}
		}
	}
}

func TestAnIdleCustomersStatementIsDescribedAsItWillBeWritten(t *testing.T) {
	s := accounttest.New()
	do(s, 0, "th.tier set pro allowance 5")
	do(s, 0, "th.account set acme tier pro every 1000")
	do(s, 0, "th.grant acme gift 50 expires 900")
	do(s, 1, "th.end acme call cost 7")
	statementsAt := func(now int64) (all [][]string) {
		for name, value := range s.Records {
			account.Describe([]byte(name), value, now, func(d account.Description) {
				if d.Kind == "statement" {
					all = append(all, append(d.Fields, string(d.Path), time.UnixMilli(d.End).String()))
				}
			})
		}
		return all
	}
	early, due := statementsAt(999), statementsAt(5000)
	do(s, 5000, "th.account get acme")
	if written := statementsAt(5000); len(early) != 0 || len(written) != 1 || !slices.EqualFunc(due, written, slices.Equal) {
		t.Errorf("before its end there are %v, after it %v, and after a command %v", early, due, written)
	}
}

package backup

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/books"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// rewind puts the cluster's time back from one moment to another.
type rewind struct{ from, to command.Time }

// requirePeriods refuses to put the time back to before what the state remembers, and names whatever may then be granted again.
// Books keep only a few periods, and accounts one day, so no program can know whether an earlier one has had its due.
func (s *restored) requirePeriods(r rewind) error {
	var lines, ofMembers []string
	reopensPeriod := false
	for _, block := range s.blocks {
		if err := entry.Read(block, func(e *entry.Entry) error {
			if what := r.mayRepeat(e); what != "" {
				lines = append(lines, "  "+what+"\n")
			}
			if tier, terms := e.Tier(); tier != nil && account.TierLimitsPeriods(terms) {
				ofMembers = append(ofMembers, fmt.Sprintf("  the period's limits of members in the tier %q\n", tier))
			}
			reopensPeriod = reopensPeriod || r.reopensPeriodOf(e)
			return nil
		}); err != nil {
			return err
		}
	}
	if reopensPeriod {
		lines = append(lines, ofMembers...)
	}
	if len(lines) == 0 {
		return nil
	}
	slices.Sort(lines)
	return fmt.Errorf("--rewind goes back further than the backup remembers the use of these:\n%s"+
		"Each may get the allowance or the limit of a forgotten period again, so nothing has been changed. "+
		"Keep the list to check their invoices by, and give every replica --repeat-periods", strings.Join(lines, ""))
}

// mayRepeat is empty unless the entry shows that something may be granted again.
func (r rewind) mayRepeat(e *entry.Entry) string {
	tier, terms := e.Tier()
	passesMidnight := !account.InOneDay(inMs(r.from), inMs(r.to))
	switch {
	case e.Kind == record.KindAccount:
		if passesMidnight && account.LimitsDays(e.Key, e.Data) {
			return fmt.Sprintf("the day's limits of the account %q", account.PathOf(e.Key))
		}
	case tier != nil:
		if passesMidnight && account.TierLimitsDays(terms) {
			return fmt.Sprintf("the day's limits of the tier %q", tier)
		}
	case isPlan(e):
		if r.outlastsBooks(e.Remembered().Contents(command.TypePlan)) {
			name, _ := command.PlanOf(e.Key)
			return fmt.Sprintf("any key under the plan %q, whose books may have ended", name)
		}
	default:
		if key := e.MayLackPeriodAfter(r.to); key != nil {
			database, name := command.SplitKey(key)
			return fmt.Sprintf("%q in database %d", name, database)
		}
	}
	return ""
}

// reopensPeriodOf reports a customer whose period is over, and will not be after the rewind. The records of its unset levels may have ended with that.
func (r rewind) reopensPeriodOf(e *entry.Entry) bool {
	if e.Kind != record.KindAccount {
		return false
	}
	end := account.PeriodEnd(e.Key, e.Data)
	return inMs(r.to) < end && end <= inMs(r.from)
}

// outlastsBooks reports whether books of the period that comes round again can have ended, and so be in no backup.
func (r rewind) outlastsBooks(encodedPlan []byte) bool {
	var plan command.Plan
	if !plan.Decode(encodedPlan) { // it has been deleted
		return false
	}
	_, end := plan.Period(inMs(r.to))
	return plan.Allowance > 0 && end+books.IdleMs(plan.LongestMs()) <= inMs(r.from)
}

func inMs(t command.Time) int64 { return int64(t / command.Millisecond) }

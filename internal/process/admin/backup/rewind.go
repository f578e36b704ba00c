package backup

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
)

// requirePeriodsAfter refuses to put the time back to before what some key's books remember, and names every such key.
// Books keep only a few periods, so no program can know whether an earlier one has had its allowance.
func (s *restored) requirePeriodsAfter(at command.Time) error {
	var lines []string
	for _, block := range s.blocks {
		if err := entry.Read(block, func(e *entry.Entry) error {
			if key := e.MayLackPeriodAfter(at); key != nil {
				database, name := command.SplitKey(key)
				lines = append(lines, fmt.Sprintf("  %q in database %d\n", name, database))
			}
			return nil
		}); err != nil {
			return err
		}
	}
	if len(lines) == 0 {
		return nil
	}
	slices.Sort(lines)
	return fmt.Errorf("--rewind goes back further than the books of these keys:\n%s"+
		"Each may get the allowance of a forgotten period again, so nothing has been changed. "+
		"Keep the list to check their invoices by, and give every replica --repeat-periods", strings.Join(lines, ""))
}

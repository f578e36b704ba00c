package store

import (
	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// A lapse can make a debt good, with no command. The sweeper leaves the marks as they are, since only a
// command may change what is saved. So whoever shows a counter must first bring its debt to the time in hand.

// EndsDebt reports whether a counter has the mark of a debt, and is at zero or above by a time.
func (s *Store) EndsDebt(v *record.Value, at command.Time) bool {
	return v.Owes && !s.Rules.GivesDebtsGrace && !v.Balance.Add(s.Deadlines.SumUpTo(v.Holds.Tree, at)).Less(int128.Int{})
}

// PassDebt gives such a counter its expiry back. It changes only v.
func (s *Store) PassDebt(v *record.Value, at command.Time) {
	if s.EndsDebt(v, at) {
		v.Unpark()
	}
}

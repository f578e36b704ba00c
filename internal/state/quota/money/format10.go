package money

import (
	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/books"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// In format 10, a key that a SPEND has left in debt is marked, takes no new expiry while it is below zero, and loses the
// one that it has. But if its open holds may yet make the debt good, it is merely given time for them all to end.
// Otherwise what they give back would turn a promotion into lasting credit.

// DebtGraceMs is that time. It must be the same on every replica. A script's draft does not know when holds end, so it is fixed.
const DebtGraceMs = 24 * books.HourMs

// keepDebtsInFormat10 follows a SPEND that has been charged or closed.
func (s *spending) keepDebtsInFormat10() {
	if s.e.store.Rules.DebtsExpire {
		return
	}
	for _, i := range s.indexes {
		if c := s.cell(i); s.sources[i].hasPaid && c.Exists() {
			if owes := c.Balance.Less(int128.Int{}); owes || c.Owes {
				c.Change()
				c.Owes = owes
				s.e.keepDebtInFormat10(c)
			}
		}
	}
}

// keepDebtInFormat10 follows a change to a counter, or to its holds.
func (ck *Checker) keepDebtInFormat10(c *record.Cell) {
	switch {
	case !c.IsInDebt() || c.ExpiresMs == 0:
	case c.HadLongHold || ck.store.BalanceWithHolds(&c.Value).Less(int128.Int{}):
		c.ExpiresMs = 0
	default:
		c.ExpiresMs = max(c.ExpiresMs, c.NowMs()+DebtGraceMs)
	}
}

// addHold also notes a hold that the grace would not outlast.
func (ck *Checker) addHold(c *record.Cell, end command.Time, amount int64) record.Hold {
	if ck.store.Rules.GivesDebtsGrace && !ck.store.Rules.DebtsExpire {
		c.HadLongHold = c.HadLongHold && c.Holds.Any() || end > c.Now.PlusMs(DebtGraceMs)
	}
	return ck.txn.AddHold(c, end, amount)
}

package money

import (
	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/books"
)

// DebtGraceMs is for how long a key outlasts a shortfall that its open holds may yet make good. It must be the same on every replica.
const DebtGraceMs = 24 * books.HourMs

// keepDebts sees that no debt ends with the expiry of its key. It follows a SPEND that has been charged or closed.
//
// A key that would owe something even if all its holds came back loses its expiry. One that owes only while they
// are open is merely given time for them to end, or what they give back would turn a promotion into lasting credit.
func (s *spending) keepDebts() {
	if s.e.store.Rules.DebtsExpire {
		return
	}
	for i := range s.all.ops {
		c := s.cell(i)
		if !s.all.ops[i].IsSource() || !s.sources[i].hasPaid || c.ExpiresMs == 0 || !c.Balance.Less(int128.Int{}) {
			continue
		}
		c.Change()
		if s.e.store.BalanceWithHolds(&c.Value).Less(int128.Int{}) {
			c.ExpiresMs = 0
		} else {
			c.ExpiresMs = max(c.ExpiresMs, c.NowMs()+DebtGraceMs)
		}
	}
}

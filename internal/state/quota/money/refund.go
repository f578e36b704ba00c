package money

import (
	"github.com/tallyhouse/tallyhouse/internal/state/quota/meter"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// A SPEND with FlagRefund stands alone. It gives back what the books' open period says that its keys have paid, in the
// reverse order of paying. So it makes no money, moves none between keys, and leaves closed periods as they are.

// refund is always granted. The reply's amount says how much could go back.
func (s *spending) refund() {
	left, knowsOthers := s.sources[0].asked, s.countWithoutPlan() == 1 // the books have one figure for all of those
	for i := len(s.all.checks) - 1; i >= 0; i-- {
		switch src, a := &s.sources[i], s.sources[i].account; {
		case s.all.checks[i].UsesBooks():
			src.share = s.refundBalance(i, &a.Open.Balance, left)
			src.share += a.takeOff(&a.Open.Allowance, min(left-src.share, a.Drawn())) // the row may have earlier periods too
		case a != nil && knowsOthers:
			src.share = s.refundBalance(i, &a.Open.Others, left)
		}
		left -= s.sources[i].share
	}
	s.all.checks[0].verdict = meter.Verdict{}
	s.reckon()
	s.save()
	s.e.txn.Out = s.report(s.e.txn.Out, 0)
}

func (s *spending) countWithoutPlan() (count int64) {
	for i := range s.all.checks {
		count += record.OneIf(!s.all.checks[i].UsesBooks())
	}
	return count
}

// refundBalance gives nothing to a credit that has expired, though the books then bill less.
func (s *spending) refundBalance(i int, figure *int64, most int64) (amount int64) {
	amount = s.sources[i].account.takeOff(figure, most)
	if c := s.cell(i); amount > 0 && c.Exists() {
		c.Change()
		c.Balance = c.Balance.Plus(amount)
		s.e.txn.EndDebtIfMadeGood(c)
	}
	return amount
}

// takeOff lowers one of the open period's figures, and returns by how much.
func (a *account) takeOff(figure *int64, most int64) (amount int64) {
	amount = min(*figure, most)
	*figure, a.changed = *figure-amount, a.changed || amount > 0
	return amount
}

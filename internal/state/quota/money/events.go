package money

import (
	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
)

// noteRefusals blames only the keys that had no room.
func (g *group) noteRefusals() {
	for i := range g.checks {
		switch op, c := g.checks[i].Op, g.checks[i].cell; {
		case g.checks[i].verdict.Room():
		case !op.IsSource():
			g.e.txn.NoteRefusal(op, c.Now, c.Balance)
		case op.Flags.Any(command.FlagSpend):
			g.spending.noteRefusal(i)
		}
	}
}

// noteRefusal tells of the SPEND that begins at an index under its first key. It shows only
// what that key has left, since a reader of the event may have no right to the others.
func (s *spending) noteRefusal(first int) {
	whole, left := *s.all.checks[first].Op, s.sources[first].room(s.cell(first))
	otherKeys := make([][]byte, 0, command.MaxSources)
	for i := first + 1; i < s.sources[first].end; i++ {
		if s.e.store.Rules.HasEventsOfFormat8 {
			left = record.SumOrMost(left, s.sources[i].room(s.cell(i)))
		} else {
			otherKeys = append(otherKeys, s.all.checks[i].Key)
		}
	}
	whole.N = s.sources[first].asked
	s.e.txn.NoteRefusal(&whole, s.cell(first).Now, int128.Of(left), otherKeys...)
}

func (src *source) hasFunds(owned int128.Int) bool {
	return src.allowanceLeft() > 0 || owned.Plus(src.overdraft).Positive()
}

// hasMoreThanItsCounter reports a source whose counter alone does not say whether it has run out.
func (s *spending) hasMoreThanItsCounter(i int) bool {
	return s.all.checks[i].UsesBooks() || s.sources[i].overdraft > 0 && !s.e.store.Rules.HasEventsOfFormat8
}

// noteFunds takes over from the cells of those.
func (s *spending) noteFunds() {
	for _, i := range s.indexes {
		if src := &s.sources[i]; s.hasMoreThanItsCounter(i) {
			src.hadFunds, s.cell(i).HadFunds = src.hasFunds(src.owned), false
		}
	}
}

// noteUse follows the entries in the books.
func (s *spending) noteUse() {
	for _, i := range s.indexes {
		src, c := &s.sources[i], s.cell(i)
		if !s.hasMoreThanItsCounter(i) || !s.e.store.HasFeed() {
			continue
		}
		if s.all.checks[i].UsesBooks() {
			s.noteThresholds(src.account, c)
		}
		owned := src.owned
		if s.draws == nil { // other checks may have the same key
			owned = s.e.store.BalanceWithHolds(&c.Value)
		}
		if src.hadFunds && !src.hasFunds(owned) {
			s.e.store.NoteExhaustion(c.Key.Name, c.Now, owned)
		}
	}
}

func (s *spending) noteThresholds(a *account, c *record.Cell) {
	alerts := a.alerts
	if len(alerts) == 0 {
		alerts = txn.UsualAlerts
	}
	for _, percent := range alerts {
		s.noteThreshold(a, c, percent)
	}
	s.noteThreshold(a, c, 100)
}

// noteThreshold tells of one that the command has passed, or that a smaller allowance has put behind the key.
func (s *spending) noteThreshold(a *account, c *record.Cell, percent byte) {
	mark := int128.Product(a.allowance, int64(percent))
	isNew := int128.Product(a.drawnBefore, 100).Less(mark) || a.changed && a.allowance > 0 && a.alerted < int64(percent)
	if isNew && !int128.Product(a.Drawn(), 100).Less(mark) {
		s.e.store.Feed.Note(&events.Event{Kind: events.Threshold, Percent: percent, Time: c.Now, Key: c.Key.Name, Limit: a.allowance, Left: max(a.allowance-a.Drawn(), 0)})
	}
}

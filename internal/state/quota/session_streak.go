package quota

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// streak is some commands that follow each other, and share a session, a stamp and an acknowledgement, as those of one
// pack do. Their session is found and checked once. So is each page, whose new outcomes are gathered and added together.
//
// There is none outside ApplyBatches, and whatever else looks at sessions in there must call endStreak first.
type streak struct {
	// Its session is nil if there is no streak, and its page until a command has needed one.
	addition
	stamp command.Time
}

// sessionFor is openSession, and also takes the command's acknowledgement.
func (all *sessions) sessionFor(n *command.Numbering, stamp, clock command.Time) (s *session, refusal string) {
	k := &all.streak
	if s = k.session; s != nil && s.id == n.Session && k.stamp == stamp && n.Acked <= s.acked && n.Number > s.floor {
		return s, ""
	}
	all.endStreak()
	if s, refusal = all.openSession(n, stamp, clock); s != nil {
		all.acknowledge(s, n.Acked)
		all.changedSession(s)
		k.session, k.stamp = s, stamp
	}
	return s, refusal
}

// pageFor makes a number's page that of the streak. Any outcome of that number is then in the page itself.
func (all *sessions) pageFor(s *session, number uint64) *page {
	k := &all.streak
	if k.page == nil || k.page.index != number/pageNumbers || k.seen&bitOf(number) != 0 {
		all.leavePage()
		k.begin(s, all.page(s, number))
	}
	return k.page
}

func (all *sessions) leavePage() {
	a := &all.streak.addition
	if a.page != nil && a.count > 0 {
		a.page.verify()
		all.record(a)
		all.changedOutcomes(a)
	}
	a.page = nil
}

func (all *sessions) endStreak() {
	const keptBytes = 64 << 10
	all.leavePage()
	k := &all.streak
	if k.session = nil; cap(k.log) > keptBytes {
		k.log = nil
	}
}

// hasRun may be asked only in a streak of that session, with a page.
func (k *streak) hasRun(number uint64) bool {
	if k.page.index == number/pageNumbers {
		return (k.ran|k.page.ran)&bitOf(number) != 0
	}
	s := k.session
	recent := s.recentPage
	p := s.pageOf(number)
	s.recentPage = recent
	return p != nil && p.ran&bitOf(number) != 0
}

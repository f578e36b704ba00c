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
func (m *Machine) sessionFor(n *command.Numbering) (s *session, refusal string) {
	k := &m.sessions.streak
	if s = k.session; s != nil && s.id == n.Session && k.stamp == m.stamp && n.Acked <= s.acked && n.Number > s.floor {
		return s, ""
	}
	m.endStreak()
	if s, refusal = m.openSession(n); s != nil {
		m.sessions.acknowledge(s, n.Acked)
		m.changedSession(s)
		k.session, k.stamp = s, m.stamp
	}
	return s, refusal
}

// pageFor makes a number's page that of the streak. Any outcome of that number is then in the page itself.
func (m *Machine) pageFor(s *session, number uint64) *page {
	k := &m.sessions.streak
	if k.page == nil || k.page.index != number/pageNumbers || k.seen&bitOf(number) != 0 {
		m.leavePage()
		k.begin(s, m.sessions.page(s, number))
	}
	return k.page
}

func (m *Machine) leavePage() {
	a := &m.sessions.streak.addition
	if a.page != nil && a.count > 0 {
		a.page.verify()
		m.sessions.record(a)
		m.changedOutcomes(a)
	}
	a.page = nil
}

func (m *Machine) endStreak() {
	const keptBytes = 64 << 10
	m.leavePage()
	k := &m.sessions.streak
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

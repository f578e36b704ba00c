package replies

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
)

// sequence is some commands that follow each other, and share a session, a stamp and an acknowledgement, as those of one
// pack do. Their session is found and checked once. So is each page, whose new outcomes are gathered and added together.
//
// There is none outside ApplyBatches, and whatever else looks at sessions in there must call EndSequence first.
type sequence struct {
	// Its session is nil if there is no sequence, and its page until a command has needed one.
	addition
	stamp command.Time
}

// SessionFor is openSession, and also takes the command's acknowledgement.
func (all *Sessions) SessionFor(n *command.Numbering, stamp, clock command.Time) (s *Session, refusal string) {
	k := &all.Sequence
	if s = k.session; s != nil && s.ID == n.Session && k.stamp == stamp && n.Acked <= s.Acked && n.Number > s.Floor {
		return s, ""
	}
	all.EndSequence()
	if s, refusal = all.openSession(n, stamp, clock); s != nil {
		all.acknowledge(s, n.Acked)
		all.changedSession(s)
		k.session, k.stamp = s, stamp
	}
	return s, refusal
}

// PageFor makes a number's page that of the sequence. Any outcome of that number is then in the page itself.
func (all *Sessions) PageFor(s *Session, number uint64) *Page {
	k := &all.Sequence
	if k.page == nil || k.page.Index != number/price.PageNumbers || k.seen&BitOf(number) != 0 {
		all.leavePage()
		k.begin(s, all.page(s, number))
	}
	return k.page
}

func (all *Sessions) leavePage() {
	a := &all.Sequence.addition
	if a.page != nil && a.count > 0 {
		a.page.verify()
		all.record(a)
		all.changedOutcomes(a)
	}
	a.page = nil
}

func (all *Sessions) EndSequence() {
	const keptBytes = 64 << 10
	all.leavePage()
	k := &all.Sequence
	if k.session = nil; cap(k.log) > keptBytes {
		k.log = nil
	}
}

// hasRun may be asked only in a sequence of that session, with a page.
func (k *sequence) hasRun(number uint64) bool {
	if k.page.Index == number/price.PageNumbers {
		return (k.ran|k.page.ran)&BitOf(number) != 0
	}
	s := k.session
	recent := s.recentPage
	p := s.PageOf(number)
	s.recentPage = recent
	return p != nil && p.ran&BitOf(number) != 0
}

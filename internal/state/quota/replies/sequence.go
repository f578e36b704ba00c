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
		all.turnPage(s, number)
	}
	return k.page
}

// FirstReply makes a number's page that of the sequence, and returns the reply of a command that has run, or nil.
func (all *Sessions) FirstReply(s *Session, number, fingerprint uint64) command.Reply {
	k := &all.Sequence
	if p := k.page; p != nil && p.Index == number/price.PageNumbers && (k.seen|p.Seen)&BitOf(number) == 0 {
		return nil
	}
	return all.PageFor(s, number).Find(number, fingerprint)
}

func (all *Sessions) turnPage(s *Session, number uint64) {
	all.leavePage()
	all.Sequence.begin(s, all.page(s, number))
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

// ranIn has a bit for each number of another page whose command has run. That is seldom far from the sequence's.
func (k *sequence) ranIn(index uint64) uint16 {
	s := k.session
	if i := s.recentPage - int(k.page.Index-index); uint(i) < uint(len(s.Pages)) && s.Pages[i].Index == index {
		s.Pages[i].verify()
		return s.Pages[i].ran
	}
	recent := s.recentPage
	p := s.PageOf(index * price.PageNumbers)
	if s.recentPage = recent; p == nil {
		return 0
	}
	return p.ran
}

package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/replies"
)

func (m *Machine) withdraw(s *replies.Session, number uint64) {
	p := m.sessions.PageFor(s, number)
	if reply := p.OutcomeOf(number); reply != nil {
		m.txn.Out = append(m.txn.Out, reply...)
		return
	}
	if m.txn.Out = append(m.txn.Out, command.Withdrawn...); p.Find(number, replies.Withdrawn) == nil {
		m.sessions.Sequence.Add(number, replies.Withdrawn, m.txn.Out)
	}
}

// runNumbered runs a command unless its session has done so before.
func (m *Machine) runNumbered(j *job) {
	s, refusal := m.sessions.SessionFor(&j.Numbering, m.txn.Stamp, m.store.Clock)
	if s == nil {
		m.txn.Out = command.AppendError(m.txn.Out, command.CodeSessionExpired, refusal)
		return
	}
	// An acknowledgement alone comes from an owner beyond its share, and prolongs nothing.
	doesNothing := string(j.Body()) == command.DoNothing
	onlyAcknowledges := doesNothing && !j.Numbering.Chained
	if now := max(m.txn.Stamp, m.store.Clock); !onlyAcknowledges && now > s.LastActive {
		s.LastActive = now
		s.Seal()
	}
	switch {
	case onlyAcknowledges:
		m.change(j)
	case doesNothing:
		m.withdraw(s, j.Numbering.Number)
	default:
		m.runOnce(s, j)
	}
}

func (m *Machine) runOnce(s *replies.Session, j *job) {
	number, fingerprint := j.Numbering.Number, m.store.HashKeys.IdentityUnder(&j.Numbering, j.Body())
	if first := m.sessions.FirstReply(s, number, fingerprint); first != nil {
		m.txn.Out = append(m.txn.Out, first...)
		return
	}
	switch {
	case m.store.Place.Judges && m.store.Place.Refusal != nil:
		if m.txn.Out = append(m.txn.Out, m.store.Place.Refusal...); m.txn.Out.IsWrongGroup() {
			return
		}
	case !m.sessions.Sequence.HasRunAll(number, j.Predecessors):
		m.txn.Out = append(m.txn.Out, command.ChainBroken...)
		return
	case j.Mode == command.ModeRead:
		m.runRead(j)
	default:
		m.change(j)
	}
	if m.txn.Out.NeedsRunner() && j.Numbering.Chained {
		m.txn.Out = append(m.txn.Out[:0], command.ChainBroken...)
	} else if !m.txn.Out.NeedsRunner() && !m.txn.Out.IsAgain() {
		m.sessions.Sequence.Add(number, fingerprint, m.txn.Out)
	}
}

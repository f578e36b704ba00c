package quota

import (
	"bytes"
	"cmp"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/replies"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// SetOwnership says which slots the commands that follow may use. It changes only at a barrier.
func (m *Machine) SetOwnership(o *slot.Ownership) {
	m.store.Place.Ownership, m.store.Place.Judges = o, o.Refuses()
	if kept := o.Kept(); kept != m.store.Place.Kept.Encoded {
		if m.store.Place.Kept, m.spareVitals.moment.Kept = entry.ParseKept(kept), kept; kept != slot.KeepsAll {
			m.store.Place.SheddingLaps = 1
			m.store.SweepMap.Doubt()
		}
	}
}

// DraftedForgets counts the times that scripts have called TH.FORGET here, which a group refuses. It is no part of the state.
func (m *Machine) DraftedForgets() uint64 { return m.store.Place.DraftedForgets.Load() }

// Shedding reports whether keys that another group has taken over may still take memory here.
func (m *Machine) Shedding() bool { return m.store.Place.Sheds() }

// misplacement returns why the group may not run a job, if it may not.
func (m *Machine) misplacement(j *job) command.Reply {
	p := &m.store.Place
	if p.Refusal = nil; p.Ownership.OwnsAll(j.Parts) || eval.IsGlanceWithin(p.Ownership, m.store.Format, j.Command) {
		return nil
	}
	if p.Refusal = p.Ownership.Refusal(j.Command); p.Refusal != nil && !p.Refusal.IsWrongGroup() {
		p.Refusal = command.CrossSlotOutcome
		if m.store.Format >= format.Nine {
			p.Refusal = m.firstReplyOr(j.Body(), p.Refusal)
		}
	}
	return p.Refusal
}

func (m *Machine) runMisplaced(j *job) {
	if j.Numbered {
		m.runNumbered(j)
	} else {
		m.txn.Out = append(m.txn.Out, m.store.Place.Refusal...)
	}
}

// RememberedOr answers a command that this group will never run again, and may spoil its bytes. It changes no state.
// Any replica that has passed the barrier which settled that can tell, since every copy that ran lies before it.
func (m *Machine) RememberedOr(cmd command.Command, refusal command.Reply) command.Reply {
	n, body, numbered := cmd.Numbering()
	refusal = m.firstReplyOr(body, refusal)
	if !numbered {
		return refusal
	}
	identity := m.store.HashKeys.IdentityUnder(&n, body)
	if body.HasCall() {
		identity = m.store.HashKeys.IdentityOfCall(body)
	}
	s := m.sessions.FindSurely(n.Session)
	switch first := s.ReplyTo(n.Number, identity); {
	case first != nil:
		return bytes.Clone(first)
	case s == nil && m.sessions.Ended(n.Session.Birth(), m.store.Clock):
		return command.AppendError(nil, command.CodeSessionExpired, replies.TextSessionEnded)
	case s != nil && n.Number <= s.Acked:
		return command.AppendError(nil, command.CodeSessionExpired, replies.TextAcknowledged)
	}
	return refusal
}

// firstReplyOr answers the repeat of a TH.ONCE or a close whose keys are in several slots, and which ran before that was refused.
func (m *Machine) firstReplyOr(body command.Command, refusal command.Reply) command.Reply {
	if body.Kind() != command.KindOnce || refusal.IsWrongGroup() {
		return refusal
	}
	r := command.NewReader(body)
	id, _ := r.Once()
	var key table.Key
	m.store.Hash(&key, record.SpaceOnce, id)
	first := record.DecodeRemembered(m.store.Get(&key))
	alive := first.Deadline > cmp.Or(body.Arrival(), m.store.Clock) && record.IdKept(first.Deadline, m.store.Clock)
	if !alive || first.IsOpenHold() || !m.store.HashKeys.IsFingerprintOf(first.Fingerprint, r.Rest()) {
		return refusal
	}
	return bytes.Clone(first.Reply)
}

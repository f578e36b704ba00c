package quota

import (
	"bytes"
	"cmp"
	"sync/atomic"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// place is what the machine knows of its group's slots.
//
// A command may be proposed before a slot leaves, and chosen after. A copy of it may have run
// before that. So the machine looks at the session first, then at the slots, and only then at the keys.
type place struct {
	ownership *slot.Ownership
	// judges is false for a cluster that runs any command. Otherwise refusal is that of the job in hand, or nil.
	judges  bool
	refusal command.Reply
	kept    keptSlots
	// sheddingLaps is how far the sweeper has to go until it has freed all that is not kept.
	sheddingLaps float64
	steps        int

	draftedForgets atomic.Uint64
}

// hurries lets the sweeper of a busy machine shed for a few steps in a row. That visits about 400,000 records a second.
func (p *place) hurries() bool {
	const stepsInARow = 4
	p.steps++
	return p.sheddingLaps > 0 && p.steps%stepsInARow != 0
}

// SetOwnership says which slots the commands that follow may use. It changes only at a barrier.
func (m *Machine) SetOwnership(o *slot.Ownership) {
	m.place.ownership, m.place.judges = o, o.Refuses()
	if kept := o.Kept(); kept != m.place.kept.encoded {
		if m.place.kept, m.spareVitals.moment.Kept = parseKept(kept), kept; kept != slot.KeepsAll {
			m.place.sheddingLaps = 1
			m.outlook.doubt()
		}
	}
}

// DraftedForgets counts the times that scripts have called TH.FORGET here, which a group refuses. It is no part of the state.
func (m *Machine) DraftedForgets() uint64 { return m.place.draftedForgets.Load() }

// Shedding reports whether keys that another group has taken over may still take memory here.
func (m *Machine) Shedding() bool { return m.place.sheds() }

func (p *place) sheds() bool { return p.sheddingLaps > 0 }

// serves reports whether a key is this group's.
func (ks *keyspace) serves(key []byte) bool {
	return !ks.place.judges || ks.place.ownership.Owns(ks.place.ownership.OfKey(key))
}

// shows reports whether a listing has a record.
func (ks *keyspace) shows(space table.Space, name []byte) bool {
	key, has := keyOfRecord(space, name)
	return !has || ks.serves(key)
}

// keyOfRecord returns the key whose slot a record goes with. An id or a plan has none, and stays on both sides of a split.
func keyOfRecord(space table.Space, name []byte) (key []byte, has bool) {
	switch space {
	case spaceOnce:
		return command.BooksOf(name)
	case spaceHolds:
		key, _ = splitHoldName(name)
		return key, true
	}
	return name, space == spaceKeys
}

// HasLeft reports an entry of another group's slot. A parent keeps those, as they were, until its split has ended.
func (e *Entry) HasLeft(o *slot.Ownership) bool {
	key, has := e.Key, e.Key != nil && e.Kind != EntryEvents
	if e.Kind == EntryOnce {
		key, has = command.BooksOf(key)
	}
	return has && o.IsGroup() && !o.Owns(o.OfKey(key))
}

// misplacement returns why the group may not run a job, if it may not.
func (m *Machine) misplacement(j *job) command.Reply {
	p := &m.place
	if p.refusal = nil; p.ownership.OwnsAll(j.Parts) || IsGlanceWithin(p.ownership, m.format, j.Command) {
		return nil
	}
	if p.refusal = p.ownership.Refusal(j.Command); p.refusal != nil && !p.refusal.IsWrongGroup() {
		p.refusal = command.CrossSlotOutcome
		if m.format >= format.Nine {
			p.refusal = m.firstReplyOr(j.Body(), p.refusal)
		}
	}
	return p.refusal
}

func (m *Machine) runMisplaced(j *job) {
	if j.Numbered {
		m.runNumbered(j)
	} else {
		m.out = append(m.out, m.place.refusal...)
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
	identity := m.identityUnder(&n, body)
	if body.HasCall() {
		identity = m.identityOfCall(body)
	}
	s := m.sessions.findSurely(n.Session)
	switch first := s.replyTo(n.Number, identity); {
	case first != nil:
		return bytes.Clone(first)
	case s == nil && m.sessions.ended(n.Session.Birth(), m.clock):
		return command.AppendError(nil, command.CodeSessionExpired, textSessionEnded)
	case s != nil && n.Number <= s.acked:
		return command.AppendError(nil, command.CodeSessionExpired, textAcknowledged)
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
	m.table.Hash(&key, spaceOnce, id)
	first := decodeRemembered(m.table.Get(&key))
	alive := first.deadline > cmp.Or(body.Arrival(), m.clock) && idKept(first.deadline, m.clock)
	if !alive || first.isOpenHold() || !m.isFingerprintOf(first.fingerprint, r.Rest()) {
		return refusal
	}
	return bytes.Clone(first.reply)
}

// keptSlots is Moment.Kept, ready for use.
type keptSlots struct {
	encoded string
	// slots is nil if all keys are kept.
	slots *slot.Ownership
}

// parseKept keeps everything unless it is given an Ownership.
func parseKept(encoded string) keptSlots {
	slots, _ := slot.ParseOwnership(encoded)
	return keptSlots{encoded, slots}
}

// lacks reports whether a record has gone to another group for good.
func (k *keptSlots) lacks(space table.Space, name []byte) bool {
	return k.slots != nil && k.lacksSlotOf(space, name)
}

func (k *keptSlots) lacksSlotOf(space table.Space, name []byte) bool {
	key, has := keyOfRecord(space, name)
	return has && !k.slots.Owns(k.slots.OfKey(key))
}

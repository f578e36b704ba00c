package quota

import "github.com/tallyhouse/tallyhouse/internal/table"

// remembered is the value of a TH.ONCE id's record.
type remembered struct {
	deadline    Time
	fingerprint uint64 // of the command
	reply       Reply
}

const rememberedBytes = 16 // without the reply

// maxOnceReplyBytes is the longest reply of a command that TH.ONCE may wrap.
const maxOnceReplyBytes = groupReplyBytes + MaxChecks*partReplyBytes

func decodeRemembered(b []byte) remembered {
	if b == nil {
		return remembered{}
	}
	return remembered{Time(le.Uint64(b)), le.Uint64(b[8:]), b[rememberedBytes:]}
}

func (m *Machine) putRemembered(key *table.Key, first remembered) {
	first.encode(m.table.Put(key, rememberedBytes+len(first.reply)))
}

func (first remembered) encode(b []byte) {
	le.PutUint64(b, uint64(first.deadline))
	le.PutUint64(b[8:], first.fingerprint)
	copy(b[rememberedBytes:], first.reply)
}

const textOtherCommand = "this TH.ONCE id was used for another command"

// once runs TH.ONCE.
func (m *Machine) once(r *reader) {
	id, ttlMs := r.once()
	command := reader{data: r.onceBody()}
	fingerprint, now := m.fingerprint(command.data), max(m.stamp, m.clock)
	var key table.Key
	m.table.Hash(&key, spaceOnce, id)
	switch first := decodeRemembered(m.table.Get(&key)); {
	case first.deadline <= now:
		start := len(m.out)
		m.write(&command)
		first = remembered{now.plusMs(ttlMs), fingerprint, m.out[start:]}
		m.putRemembered(&key, first)
		m.changedOnce(&key, first)
	case first.fingerprint == fingerprint:
		m.out = append(m.out, first.reply...)
	default:
		m.out = AppendError(m.out, CodeErr, textOtherCommand)
	}
}

// forget runs TH.FORGET.
func (m *Machine) forget(id []byte) {
	var key table.Key
	m.table.Hash(&key, spaceOnce, id)
	m.out = AppendInt(m.out, oneIf(decodeRemembered(m.table.Get(&key)).deadline > max(m.stamp, m.clock)))
	m.remove(spaceOnce, &key)
}

// onceBody passes over what TH.ONCE may wrap, an op or a group of ops, and returns it.
func (r *reader) onceBody() []byte {
	start, parts := r.at, 1
	if r.kind().IsGroup() {
		_, parts = r.group()
	}
	var op Op
	for range parts {
		r.op(&op)
	}
	return r.data[start:r.at]
}

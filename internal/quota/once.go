package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/command"
	"github.com/tallyhouse/tallyhouse/internal/table"
)

// remembered is the value of a TH.ONCE id's record.
type remembered struct {
	deadline    command.Time
	fingerprint uint64 // of the command
	reply       command.Reply
}

const rememberedBytes = 16 // without the reply

// maxOnceReplyBytes is the longest reply of a command that TH.ONCE may wrap.
const maxOnceReplyBytes = groupReplyBytes + command.MaxChecks*partReplyBytes

func decodeRemembered(b []byte) remembered {
	if b == nil {
		return remembered{}
	}
	return remembered{command.Time(le.Uint64(b)), le.Uint64(b[8:]), b[rememberedBytes:]}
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
func (m *Machine) once(r *command.Reader) {
	id, ttlMs := r.Once()
	body := command.NewReader(r.OnceBody())
	cmd, now := body.Rest(), max(m.stamp, m.clock)
	var key table.Key
	m.table.Hash(&key, spaceOnce, id)
	switch first := decodeRemembered(m.table.Get(&key)); {
	case first.deadline <= now:
		start := len(m.out)
		m.write(&body)
		first = remembered{now.PlusMs(ttlMs), m.fingerprint(cmd), m.out[start:]}
		m.putRemembered(&key, first)
		m.changedOnce(&key, first)
	case m.isFingerprintOf(first.fingerprint, cmd):
		m.out = append(m.out, first.reply...)
	default:
		m.out = command.AppendError(m.out, command.CodeErr, textOtherCommand)
	}
}

// forget runs TH.FORGET.
func (m *Machine) forget(id []byte) {
	var key table.Key
	m.table.Hash(&key, spaceOnce, id)
	m.out = command.AppendInt(m.out, oneIf(decodeRemembered(m.table.Get(&key)).deadline > max(m.stamp, m.clock)))
	m.remove(spaceOnce, &key)
}

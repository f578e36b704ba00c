package quota

import (
	"cmp"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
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

// The table checks all of an id's record whenever it is read.
const _ = uint(table.CheckedValueBytes - rememberedBytes - maxOnceReplyBytes)

func decodeRemembered(b []byte) remembered {
	if b == nil {
		return remembered{}
	}
	return remembered{command.Time(le.Uint64(b)), le.Uint64(b[8:]), b[rememberedBytes:]}
}

func (m *Machine) putRemembered(key *table.Key, first remembered) {
	b := m.spaceToEncode(rememberedBytes + len(first.reply))
	first.encode(b)
	m.table.Put(key, b)
}

func (first remembered) encode(b []byte) {
	le.PutUint64(b, uint64(first.deadline))
	le.PutUint64(b[8:], first.fingerprint)
	copy(b[rememberedBytes:], first.reply)
}

const textOtherCommand = "this TH.ONCE id was used for another command"

// idGrace is how long a TH.ONCE may take from its arrival to its turn. An id's record is kept for
// so long after its end, so a try that arrived in the id's life finds it, or else does not run.
// It is as long as an edge waits for an outcome, and must be the same on every replica.
const idGrace = command.Grace

// clockAge is how far the agreed clock is normally behind at most, since a barrier comes so often. A reserve's grace
// is shorter by so much, so that it has ended by the true time too. It must be the same on every replica.
const clockAge = command.Second

// idKept reports whether the record of an id with that deadline is still needed at some time.
func idKept(deadline, at command.Time) bool { return deadline.Plus(idGrace) > at }

// arrivalOf trusts no date beyond the stamp, since a client may have made it up.
func (m *Machine) arrivalOf(once command.Command) (earliest, latest command.Time) {
	latest = min(cmp.Or(once.Arrival(), m.stamp), m.stamp)
	return latest - command.Time(once.Doubt()), latest
}

// isHeldUp reports whether a TH.ONCE or a TH.RESERVE is past its grace, or cannot be judged. A late
// TH.RESERVE would open again a hold that its retry has opened and settled.
func (m *Machine) isHeldUp(part command.Command) bool {
	kind := part.Kind()
	if (kind == command.KindAll || kind == command.KindReserve) && !idKept(m.proposedAt(), max(m.stamp, m.clock.Plus(clockAge))) && part.MayReserve() {
		return true
	} else if kind != command.KindOnce && kind != command.KindReserve {
		return false
	}
	earliest, latest := m.arrivalOf(part)
	if m.late.datedHere {
		latest += m.late.by // its proposer may have been frozen, and have dated it by the old time
	}
	return !idKept(earliest, max(m.stamp, m.clock)) || earliest < latest && m.idEndedBetween(part, earliest, latest)
}

// idEndedBetween reports that the id of a TH.ONCE was alive at one time, and not at the other.
func (m *Machine) idEndedBetween(once command.Command, earliest, latest command.Time) bool {
	r := command.NewReader(once)
	id, _ := r.Once()
	var key table.Key
	m.table.Hash(&key, spaceOnce, id)
	first := decodeRemembered(m.table.Get(&key))
	return first.reply != nil && earliest < first.deadline && first.deadline <= latest
}

// hasHeldUpPart lets a transaction be refused as a whole.
func (m *Machine) hasHeldUpPart(cmd command.Command) bool {
	if cmd.Kind() != command.KindMulti {
		return m.isHeldUp(cmd)
	}
	for part := range cmd.Parts() {
		if m.isHeldUp(part) {
			return true
		}
	}
	return false
}

// once runs a TH.ONCE that is not held up.
func (m *Machine) once(r *command.Reader) {
	earliest, _ := m.arrivalOf(r.Rest())
	id, ttlMs := r.Once()
	body := command.NewReader(r.OnceBody())
	cmd, now := body.Rest(), max(m.stamp, m.clock)
	var key table.Key
	m.table.Hash(&key, spaceOnce, id)
	switch first := decodeRemembered(m.table.Get(&key)); {
	case first.reply == nil || first.deadline <= earliest:
		start := len(m.out)
		m.write(&body)
		if len(m.out)-start > maxOnceReplyBytes { // only in a commit, and no runner makes such a one
			m.out = command.AppendError(m.out[:start], command.CodeErr, "the reply is too long for TH.ONCE to remember")
		}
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

// appendIDFacts appends all that the outcome of a TH.ONCE depends on. The time is always
// among that, so that a commit which is held up fails, and its command is judged anew.
func (m *Machine) appendIDFacts(dst []byte, key *table.Key) []byte {
	now := max(m.stamp, m.clock)
	if b := m.table.Get(key); b != nil && idKept(decodeRemembered(b).deadline, now) {
		dst = append(dst, b...)
	}
	return le.AppendUint64(dst, uint64(now))
}

package quota

import (
	"cmp"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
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

func (ks *keyspace) putRemembered(key *table.Key, first remembered) {
	ks.replaceID(key, first)
	b := ks.spaceToEncode(rememberedBytes + len(first.reply))
	first.encode(b)
	ks.table.Put(key, b)
	if first.isOpenHold() { // which seldom lives to its end
		ks.noteEnd(key.Position(), first.deadline.Plus(idGrace))
	} else {
		ks.expectEnd(key, first.deadline.Plus(idGrace))
	}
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
func (e *txn) arrivalOf(once command.Command) (earliest, latest command.Time) {
	latest = min(cmp.Or(once.Arrival(), e.stamp), e.stamp)
	return latest - command.Time(once.Doubt()), latest
}

// isHeldUp reports whether a TH.ONCE or a TH.RESERVE is past its grace, or cannot be judged. A late
// TH.RESERVE would open again a hold that its retry has opened and settled.
func (e *txn) isHeldUp(part command.Command) bool {
	kind := part.Kind()
	if (kind == command.KindAll || kind == command.KindReserve) && !idKept(e.proposedAt(), max(e.stamp, e.clock.Plus(clockAge))) && part.MayReserve() {
		return true
	} else if kind != command.KindOnce && kind != command.KindReserve {
		return false
	}
	earliest, latest := e.arrivalOf(part)
	if e.late.datedHere {
		latest += e.late.by // its proposer may have been frozen, and have dated it by the old time
	}
	hasID := kind == command.KindOnce || e.rules.takesLateReserveForOnce
	return !idKept(earliest, max(e.stamp, e.clock)) || hasID && earliest < latest && e.idEndedBetween(part, earliest, latest)
}

// idEndedBetween reports that the id of a TH.ONCE was alive at one time, and not at the other.
func (ks *txn) idEndedBetween(once command.Command, earliest, latest command.Time) bool {
	r := command.NewReader(once)
	id, _ := r.Once()
	var key table.Key
	ks.table.Hash(&key, spaceOnce, id)
	first := decodeRemembered(ks.table.Get(&key))
	return first.reply != nil && earliest < first.deadline && first.deadline <= latest
}

// hasHeldUpPart lets a transaction be refused as a whole.
func (e *txn) hasHeldUpPart(p command.Parts) bool {
	if p[0].Kind != command.KindMulti {
		return e.isHeldUp(p[0].Bytes)
	}
	for part := range p.Inside {
		if e.isHeldUp(part[0].Bytes) {
			return true
		}
	}
	return false
}

// once runs a TH.ONCE that is not held up.
func (e *evaluator) once(p command.Parts) {
	earliest, _ := e.arrivalOf(p[0].Bytes)
	key, ttlMs, body := e.keyOf(&p[0].Op), p[0].TTLMs, p[1:]
	cmd, now := body[0].Bytes, max(e.stamp, e.clock)
	switch first := e.ownRecord(key); {
	case first.reply == nil || first.deadline <= earliest && !first.pins(e.clock):
		start := len(e.out)
		if !e.writePlainly(body) {
			e.write(body)
		}
		if len(e.out)-start > maxOnceReplyBytes { // only in a commit, and no runner makes such a one
			e.out = command.AppendError(e.out[:start], command.CodeErr, "the reply is too long for TH.ONCE to remember")
		}
		first = remembered{now.PlusMs(ttlMs), e.fingerprint(cmd), e.out[start:]}
		e.putRemembered(key, first)
		e.changedOnce(key, first)
	case e.isFingerprintOf(first.fingerprint, cmd):
		e.out = append(e.out, first.reply...)
	default:
		e.out = command.AppendError(e.out, command.CodeErr, textOtherCommand)
	}
}

const (
	textPinned = "the id is an open hold; close it, or TH.PURGE HOLDS"
	textFrozen = "the id was an open hold when its keys were split off; forget it once that split has ended"
)

// forget runs TH.FORGET.
func (e *txn) forget(key *table.Key) {
	first := e.ownRecord(key)
	if first.pins(e.clock) && e.format >= format.Nine && e.holdsElsewhere(first) {
		e.out = command.AppendError(e.out, command.CodeErr, textFrozen)
		return
	}
	if first.pins(e.clock) {
		e.out = command.AppendError(e.out, command.CodeErr, textPinned)
		return
	}
	e.out = command.AppendInt(e.out, oneIf(first.deadline > max(e.stamp, e.clock)))
	e.remove(spaceOnce, key)
}

// appendIDFacts appends all that the outcome of a TH.ONCE depends on. The time is always
// among that, so that a commit which is held up fails, and its command is judged anew.
func (cm *committer) appendIDFacts(dst []byte, key *table.Key) []byte {
	now := max(cm.stamp, cm.clock)
	if b := cm.table.Get(key); b != nil && idKept(decodeRemembered(b).deadline, now) {
		dst = append(dst, b...)
	}
	if cm.ownRecord(key).pins(cm.clock) {
		dst = append(dst, 1)
	}
	return le.AppendUint64(dst, uint64(now))
}

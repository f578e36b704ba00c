package command

import (
	"bytes"
	"encoding/binary"
)

// Mode is how a command uses a key.
type Mode uint8

const (
	ModeRead  Mode = iota // commutes with other reads
	ModeAdd               // commutes with other adds
	ModeWrite             // commutes with nothing on the same key
)

// Conflicts reports whether two uses of one key must be ordered.
func (m Mode) Conflicts(other Mode) bool { return m != other || m == ModeWrite }

// Touch is one use of a key.
type Touch struct {
	Key  []byte // points into the command
	Mode Mode
	// Once marks a TH.ONCE id. Ids and keys are separate name spaces; mixing
	// them up when looking for conflicts is safe, and only orders too much.
	Once bool
}

// Touches appends what the command uses. All touches of one command have the
// same mode. A key that the command names twice is listed twice.
func (c Command) Touches(dst []Touch) []Touch {
	if kind, key, _ := Common(c); kind != 0 {
		return append(dst, Touch{Key: key, Mode: shapes[kind].mode})
	}
	r := c.Body()
	mode := r.Mode()
	if c.IsStrict() {
		mode = ModeWrite
	}
	if kind := r.Kind(); kind.IsOp() {
		r.at++
		return append(dst, Touch{Key: r.Bytes(), Mode: mode, Once: kind.NamesID()})
	}
	for !r.Done() {
		switch kind := r.Kind(); {
		case kind == KindOnce:
			id, _ := r.Once()
			dst = append(dst, Touch{Key: id, Mode: mode, Once: true})
		case kind.IsGroup():
			r.Group()
		default:
			var op Op
			r.Op(&op)
			dst = append(dst, Touch{Key: op.Key, Mode: mode, Once: kind.NamesID()})
		}
	}
	return dst
}

// Mode is how the command uses each of its keys.
func (c Command) Mode() Mode {
	if c.IsStrict() {
		return ModeWrite
	}
	r := c.Body()
	return r.Mode()
}

// IsRead reports whether the command is a read, the Strict copy of one, a call that
// cannot write, a WATCH that takes no room, a transaction of nothing else, or TH.ACCOUNT GET.
// All but the first conflict as writes. No chained command counts, since it leaves an outcome.
func (c Command) IsRead() bool {
	r := c.Body()
	return r.IsRead() && !c.IsChained()
}

// IsRead is [Command.IsRead] for the command that comes next. It may pass over it.
func (r *Reader) IsRead() bool {
	if kind := r.Kind(); kind == KindMulti || kind == KindCall || kind == KindWatch {
		return r.onlyReads()
	} else if kind == KindAccount {
		return lastVerb(r.data) == VerbGet
	}
	return r.Mode() == ModeRead
}

func (r *Reader) onlyReads() bool {
	for !r.Done() {
		switch kind := r.Kind(); {
		case kind == KindOnce:
			return false
		case kind == KindCall:
			if r.call().MayWrite() {
				return false
			}
		case kind.IsGroup():
			r.Group()
		case kind == KindWatch:
			var op Op
			if r.Op(&op); op.N != 0 {
				return false
			}
		default:
			var op Op
			if r.Op(&op); shapes[kind].mode != ModeRead && (kind != KindDebit || op.N != 0) {
				return false
			}
		}
	}
	return true
}

// Mode is that of the command that comes next, which must be the last.
//
// Looking at a bucket or window is a write: the answer moves with time, so
// the key must remember that time, or a later command could contradict it.
func (r *Reader) Mode() Mode {
	switch kind := r.Kind(); {
	case kind == KindDebit:
		if endsInZero(r.data) {
			return ModeRead
		}
	case kind == KindPlan:
		return r.planMode()
	case kind.IsOp():
		return shapes[kind].mode
	case kind == KindMGet, kind == KindMExists:
		return ModeRead
	}
	return ModeWrite
}

// endsInZero reports whether a debit's amount, its last field, is zero,
// without decoding what comes before. A number ends in a zero byte only if it
// is zero or padded, and Validate refuses padding.
func endsInZero(debit []byte) bool { return debit[len(debit)-1] == 0 }

// Slot names the place where a valid command's outcome is kept: its session and its number.
// It is nil for a command that leaves none. Otherwise it points into the command.
//
// Commands with one slot conflict, whatever their keys. A session tells them apart by a
// hash, and if two hashes were equal, each replica would run the one that it met first.
func (c Command) Slot() []byte {
	if !c.hasSlot(c.Mode()) {
		return nil
	}
	const numberAt = 1 + len(SessionID{})
	_, size := binary.Uvarint(c[numberAt:])
	return c[1 : numberAt+size]
}

func (c Command) hasSlot(mode Mode) bool {
	return c.Kind() == KindNumbered && (mode != ModeRead || c.IsChained())
}

// Conflicts reports whether the order of two commands can matter.
func Conflicts(a, b Command) bool {
	slot := a.Slot()
	return slot != nil && bytes.Equal(slot, b.Slot()) || a.follows(b) || b.follows(a) || ConflictOnAKey(a, b)
}

// ConflictOnAKey reports whether two commands use a key, an id or a plan in ways that do not commute.
func ConflictOnAKey(a, b Command) bool {
	var spaceA, spaceB [4]Touch
	touchesB := b.Touches(spaceB[:0])
	for _, x := range a.Touches(spaceA[:0]) {
		for _, y := range touchesB {
			if x.Mode.Conflicts(y.Mode) && x.Once == y.Once && bytes.Equal(x.Key, y.Key) {
				return true
			}
		}
	}
	return conflictOnAPlan(a, b) || conflictOnAPlan(b, a)
}

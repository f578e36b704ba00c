package command

import "encoding/binary"

// A forced charge of a limit reports what has happened, and a stall must not move that into a later window.
// So it may carry the time at which it lapses, in its Facts. From then on its command is answered Lapsed. It needs format 9.

const lapseBytes = 8

// Lapsed says that nothing of the op, or of its TH.ALL, was charged.
var Lapsed = AppendError(nil, CodeErr, "it came too late to count")

// LapsingAt returns the op with that Unix time, if it can have one.
func (op Op) LapsingAt(ms int64) Op {
	if op.MayLapse() {
		op.Flags, op.Facts = FlagForce|FlagFacts, binary.BigEndian.AppendUint64(nil, uint64(ms))
	}
	return op
}

// MayLapse reports a forced charge of a limit.
func (op *Op) MayLapse() bool {
	return op.Kind.IsLimit() && op.Flags&^FlagFacts == FlagForce && op.N > 0
}

func (op *Op) lapses() bool {
	return op.Flags.Any(FlagFacts) && op.MayLapse() && len(op.Facts) == lapseBytes
}

// HasLapsed takes any valid op.
func (op *Op) HasLapsed(now Time) bool {
	return op.lapses() && int64(now/Millisecond) >= int64(binary.BigEndian.Uint64(op.Facts))
}

package command

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// A chained command is a numbered one that names its predecessors: earlier numbers of its session, which must
// have run before it does. So a client can send both at once, and send either again, and they keep their order.
//
//	chained: kind with flagsBit, session, number, number-acked, the length of its Predecessors, those, command
//
// It differs from other numbered commands in two more ways. It leaves an outcome even if it only reads, or a later
// copy could see what was sent behind it. And it never goes to a runner, so its reply is short. It needs format 8.
const (
	// MaxPredecessors is the most that one command names.
	MaxPredecessors = 64
	// maxChainedBytes is the longest command that can be chained. It leaves room for the names.
	maxChainedBytes = MaxCommandBytes / 2
)

// ChainBroken answers a chained command that cannot run in its place. This copy did nothing, and left no outcome.
var ChainBroken = AppendError(nil, CodeTryAgain, "the command could not keep its place; it did not run")

// IsChainBroken reports that reply.
func (r Reply) IsChainBroken() bool { return bytes.Equal(r, ChainBroken) }

// Withdrawn is the outcome of a number that a Withdrawal has reached first.
var Withdrawn = AppendError(nil, CodeTryAgain, "the command was withdrawn; it did not run")

// IsWithdrawn reports that reply.
func (r Reply) IsWithdrawn() bool { return bytes.Equal(r, Withdrawn) }

// MayBeChained reports whether AppendChained takes a valid command. It must have a key, and a short reply.
func (c Command) MayBeChained() bool {
	switch c.Kind() {
	case KindNumbered, KindCall, KindCommit, KindInspect, KindForget, KindPlan:
		return false
	case KindAccount:
		return lastVerb(c) != VerbGet
	case KindMulti:
		return len(c) <= maxChainedBytes && string(c) != DoNothing && !c.HasCall()
	}
	return len(c) <= maxChainedBytes
}

// Predecessors lists numbers by their distances below that of a chained command.
type Predecessors []byte

// Append adds one.
func (p Predecessors) Append(distance uint64) Predecessors { return binary.AppendUvarint(p, distance) }

// Distances yields what was appended.
func (p Predecessors) Distances(yield func(distance uint64) bool) {
	for at, more := 0, true; more && at < len(p); {
		distance, next := uvarintAt(p, at)
		at, more = next, yield(distance)
	}
}

// AppendChained is AppendNumbered for a command that MayBeChained.
func AppendChained(dst []byte, cmd Command, n Numbering, after Predecessors) Command {
	n.Chained = true
	return n.AppendWith(dst, after, cmd)
}

// AppendWith appends a command under a numbering, which names predecessors only if it is Chained.
func (n *Numbering) AppendWith(dst []byte, after Predecessors, cmd Command) Command {
	if n.Chained {
		dst = AppendBytes(appendNumbering(dst, cmd[0]&strictBit|flagsBit, n.Session, n.Number, n.Acked), after)
	} else {
		dst = appendNumbering(dst, cmd[0]&strictBit, n.Session, n.Number, n.Acked)
	}
	dst = append(dst, cmd...)
	dst[len(dst)-len(cmd)] &^= strictBit
	return dst
}

// HeadBytes is how much AppendWith adds to a command.
func (n *Numbering) HeadBytes(after Predecessors) int {
	size := 1 + len(n.Session) + uvarintBytes(n.Number) + uvarintBytes(n.Number-n.Acked)
	if n.Chained {
		size += uvarintBytes(uint64(len(after))) + len(after)
	}
	return size
}

func uvarintBytes(x uint64) int { return (bits.Len64(x|1) + 6) / 7 }

// IsChained reports whether c came from AppendChained or AppendWithdrawal.
func (c Command) IsChained() bool {
	return len(c) > 0 && c[0]&^strictBit == byte(KindNumbered)|flagsBit
}

// AppendWithdrawal appends a command that settles whether a number runs. If it has run, the reply is its outcome.
// Otherwise that is Withdrawn, for this command and for every copy of the number that comes later.
func AppendWithdrawal(dst []byte, session SessionID, number, acked uint64) Command {
	return append(AppendBytes(appendNumbering(dst, flagsBit, session, number, acked), ""), DoNothing...)
}

// IsWithdrawal reports whether c came from AppendWithdrawal.
func (c Command) IsWithdrawal() bool { return c.IsChained() && string(c.unnumbered()) == DoNothing }

// Predecessors yields the numbers that must have run first.
func (c Command) Predecessors(yield func(number uint64) bool) {
	if !c.IsChained() {
		return
	}
	var n Numbering
	r := Reader{data: c}
	r.Numbering(&n).Distances(func(distance uint64) bool { return yield(n.Number - distance) })
}

// AppendSlot appends the Slot of a command with that session and number. A chained command reads
// the slots of its predecessors, and so conflicts with them whatever its keys are.
func AppendSlot(dst []byte, session SessionID, number uint64) []byte {
	return binary.AppendUvarint(append(dst, session[:]...), number)
}

// follows reports whether c names the other's number.
func (c Command) follows(other Command) bool {
	n, _, _ := c.Numbering()
	for number := range c.Predecessors {
		if bytes.Equal(AppendSlot(nil, n.Session, number), other.Slot()) {
			return true
		}
	}
	return false
}

// isValidChain takes the parts of a chained command, of which the last is valid.
func isValidChain(number uint64, after Predecessors, inner Command) bool {
	if string(inner) == DoNothing {
		return len(after) == 0
	}
	return after.areValidFor(number) && inner.MayBeChained()
}

func (p Predecessors) areValidFor(number uint64) bool {
	count := 0
	for distance := range p.Distances { // a malformed one is zero
		if count++; distance == 0 || distance >= number || count > MaxPredecessors {
			return false
		}
	}
	return true
}

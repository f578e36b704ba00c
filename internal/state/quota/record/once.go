package record

import (
	"github.com/zeebo/xxh3"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Remembered is the value of a TH.ONCE id's record.
type Remembered struct {
	Deadline    command.Time
	Fingerprint uint64 // of the command
	Reply       command.Reply
}

const RememberedBytes = 16 // without the reply

// MaxOnceReplyBytes is the longest reply of a command that TH.ONCE may wrap.
const MaxOnceReplyBytes = GroupReplyBytes + command.MaxChecks*PartReplyBytes

// The table checks all of an id's record whenever it is read.
const _ = uint(table.CheckedValueBytes - RememberedBytes - MaxOnceReplyBytes)

func DecodeRemembered(b []byte) Remembered {
	if b == nil {
		return Remembered{}
	}
	return Remembered{command.Time(Le.Uint64(b)), Le.Uint64(b[8:]), b[RememberedBytes:]}
}

func (first Remembered) Encode(b []byte) {
	Le.PutUint64(b, uint64(first.Deadline))
	Le.PutUint64(b[8:], first.Fingerprint)
	copy(b[RememberedBytes:], first.Reply)
}

// IdGrace is how long a TH.ONCE may take from its arrival to its turn. An id's record is kept for
// so long after its end, so a try that arrived in the id's life finds it, or else does not run.
// It is as long as an edge waits for an outcome, and must be the same on every replica.
const IdGrace = command.Grace

// ClockAge is how far the agreed clock is normally behind at most, since a barrier comes so often. A reserve's grace
// is shorter by so much, so that it has ended by the true time too. It must be the same on every replica.
const ClockAge = command.Second

// IdKept reports whether the record of an id with that deadline is still needed at some time.
func IdKept(deadline, at command.Time) bool { return deadline.Plus(IdGrace) > at }

// FormerBit marks a fingerprint that was made before format 6, with the former hash.
const FormerBit = 1

// Each group of a store has a copy of every plan, and routers make the highest version prevail (package route).
// A record has its version where an id has its fingerprint. In a group, a deleted plan leaves a record with no contents.
// That stays for good, since a backup of any age may bring the plan back in another group.

func (first Remembered) PlanCopy() command.PlanCopy {
	return command.NewPlanCopy(first.Fingerprint, first.Contents(command.TypePlan))
}

// PlanHash is a record's part of Summary.Plans. It is zero unless that has a plan.
func (first Remembered) PlanHash(id []byte) uint64 {
	if plan := first.Contents(command.TypePlan); len(plan) > 0 {
		return xxh3.HashSeed(plan, xxh3.Hash(id))
	}
	return 0
}

// A plan is a record among the ids that never ends. A SPEND reads it each time, so a change applies to every key at once.

// MarkedHeadBytes precede the contents of a plan's record, or of books: a Type and a length.
const MarkedHeadBytes = 1 + 2

const _ = uint(MaxOnceReplyBytes - MarkedHeadBytes - command.MaxPlanBytes)

// Contents returns nil unless the record has that in place of a reply.
func (first Remembered) Contents(of command.Type) []byte { return contentsOf(first.Reply, of) }

// contentsOf lets one method do without another. A Remembered is too large for registers, and would be copied for that.
func contentsOf(b command.Reply, of command.Type) []byte {
	if len(b) < 2 || command.Type(b[0]) != of {
		return nil
	}
	size, at := int(b[1]), 2
	if size >= 0x80 && len(b) > at { // no record needs a third byte
		size, at = size&0x7f|int(b[2])<<7, 3
	}
	if size > len(b)-at {
		return nil
	}
	return b[at : at+size]
}

// BeginContents empties a buffer but for the room of a head. The caller appends the contents, and gives all to EndContents.
func BeginContents(buffer []byte) []byte { return append(buffer[:0], 0, 0, 0) }

// EndContents returns what a record has in place of a reply.
func EndContents(b []byte, of command.Type) command.Reply {
	size := len(b) - MarkedHeadBytes
	if size < 0x80 {
		b[1], b[2] = byte(of), byte(size)
		return b[1:]
	}
	b[0], b[1], b[2] = byte(of), byte(size)|0x80, byte(size>>7)
	return b
}

// The longest replies. They set the prices of ids, and so are a part of the format too.
const (
	OpReplyBytes    = 58           // also covers five integers, and a 128-bit number
	PartReplyBytes  = 46           // of a check in TH.ALL, or a key in MGET
	GroupReplyBytes = OpReplyBytes // beyond its parts
)

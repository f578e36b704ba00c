package claim

import (
	"encoding/binary"
	"iter"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Conditions are what a proposer relied on when it admitted a command. Unless they still hold when
// the command is applied, it does nothing and leaves no outcome. The zero value always holds.
type Conditions struct {
	// Before, unless it is zero, is a time that the agreed clock must not have reached.
	Before command.Time
	// ClosesNames says that there is room for a tombstone for each settle of a long transaction. Only format 9 has it.
	ClosesNames bool
	// paid is a number for each of the command's first so many records: see Rely.
	paid    []byte
	records int
}

// closesNamesBit is free in Before, which is a time.
const closesNamesBit = 1 << 63

// Reset empties the Conditions, and keeps their memory.
func (c *Conditions) Reset() { *c = Conditions{paid: c.paid[:0]} }

// Rely requires so many bytes of a record to be there already. A command's records are numbered
// from zero, in the order in which it could make them, and must be given in that order.
func (c *Conditions) Rely(record int, paidBytes int64) {
	for ; c.records < record; c.records++ {
		c.paid = append(c.paid, 0)
	}
	c.paid, c.records = binary.AppendUvarint(c.paid, uint64(paidBytes)), record+1
}

// IsInTime reports whether Before holds at that agreed clock.
func (c *Conditions) IsInTime(clock command.Time) bool { return c.Before == 0 || clock < c.Before }

// Relies reports whether any record must be there.
func (c *Conditions) Relies() bool { return len(c.paid) > 0 }

// Paid yields what Rely was given, with a zero for each record that was passed over.
func (c *Conditions) Paid() iter.Seq2[int, uint64] {
	return func(yield func(int, uint64) bool) {
		r := command.NewReader(c.paid)
		for record := 0; !r.Done() && yield(record, r.Uvarint()); record++ {
		}
	}
}

// Wrap appends a command as it goes in the log with these Conditions:
// KindConditional, Before, the list of what is paid, and the command.
func (c *Conditions) Wrap(dst []byte, cmd command.Command) command.Command {
	if c.Relies() && cmd.Mode() == command.ModeAdd {
		cmd = cmd.Strict() // another add could make its key, so the two do not commute
	}
	before := uint64(c.Before)
	if c.ClosesNames {
		before |= closesNamesBit
	}
	dst = binary.AppendUvarint(append(dst, byte(command.KindConditional)), before)
	return append(command.AppendBytes(dst, c.paid), cmd...)
}

// Unwrap splits a command of KindConditional. It is safe on any bytes: cmd is empty if they are malformed.
func Unwrap(wrapped command.Command) (c Conditions, cmd command.Command) {
	r := command.NewReader(wrapped)
	r.Byte()
	before := r.Uvarint()
	c.Before, c.ClosesNames, c.paid = command.Time(before&^closesNamesBit), before&closesNamesBit != 0, r.Bytes()
	return c, r.Rest()
}

// Bare returns a command of the log without its Conditions, if it has any.
func Bare(c command.Command) command.Command {
	if c.Kind() == command.KindConditional {
		_, c = Unwrap(c)
	}
	return c
}

package command

import (
	"encoding/binary"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"strings"
)

// Command is an encoded command. Every form delimits itself:
//
//	op:       kind, key, the kind's fields
//	group:    kind, count, that many commands
//	call:     kind, owner, whether it only reads, arrival, trail, program, count, that many declarations
//	commit:   kind, identity, stamp, whether it is timeless, how long it insists, reply, count, that many commands
//	once:     kind, arrival, id, ttl, command
//	numbered: kind, session, number, number-acked, command
//	chained:  see chain.go
//
// Only Validate, Kind and Op may be called on bytes that have not been validated.
type Command []byte

// The first byte of a command holds its kind and two bits.
const (
	kindMask  = 0x3f
	flagsBit  = 0x40 // the op has Flags, or the numbered command is chained
	strictBit = 0x80 // only on the outermost form
)

// Limits that Validate enforces.
const (
	MaxCommandBytes = 64 << 10
	MaxKeyBytes     = 512     // also for the names of holds and TH.ONCE ids
	MaxChecks       = 64      // in one TH.ALL
	MaxOps          = 1024    // in one command, however they are grouped
	MaxUnacked      = 1 << 16 // how far a session's numbers may run beyond acked

	// MaxPeriodMs, a century, bounds periods, the life of holds and ids, and the
	// time that a bucket takes to fill.
	MaxPeriodMs = 100 * 366 * 24 * 3600 * 1000
)

// AppendGroup starts a group. The caller then appends exactly that many parts.
func AppendGroup(dst []byte, kind Kind, parts int) Command {
	return binary.AppendUvarint(append(dst, byte(kind)), uint64(parts))
}

// AppendOnce starts a TH.ONCE. The caller then appends the command to run.
func AppendOnce(dst, id []byte, ttlMs int64) Command {
	dst = append(append(dst, byte(KindOnce)), make([]byte, arrivalBytes)...)
	return binary.AppendVarint(AppendBytes(dst, id), ttlMs)
}

// MaxNumberingBytes is the most that AppendNumbered adds to a command.
// MaxCommandBytes includes it: a command without a number must leave room.
const MaxNumberingBytes = 1 + len(SessionID{}) + binary.MaxVarintLen64 + 3

// AppendNumbered appends cmd as the given number of a session, so that it runs
// at most once however often it is sent. Numbers start at 1. The client
// promises that it has an answer for, or has given up on, every number up to
// acked, and keeps acked < number <= acked+MaxUnacked.
//
// A read is harmless to repeat and must store nothing, so it is appended as it is.
func AppendNumbered(dst []byte, cmd Command, session SessionID, number, acked uint64) Command {
	if cmd.IsRead() {
		return append(dst, cmd...)
	}
	dst = appendNumbering(dst, cmd[0]&strictBit, session, number, acked)
	return append(append(dst, cmd[0]&^strictBit), cmd[1:]...)
}

func appendNumbering(dst []byte, strict byte, session SessionID, number, acked uint64) []byte {
	dst = append(append(dst, byte(KindNumbered)|strict), session[:]...)
	return binary.AppendUvarint(binary.AppendUvarint(dst, number), number-acked)
}

// Numbering is what AppendNumbered puts before a command.
type Numbering struct {
	Session       SessionID
	Number, Acked uint64
	Chained       bool
}

// Append starts a numbered command. Unlike AppendNumbered it makes no exception for a read.
func (n Numbering) Append(dst []byte) Command {
	return appendNumbering(dst, 0, n.Session, n.Number, n.Acked)
}

// Numbering splits off the command's number. Without one, inner is c and ok is false.
func (c Command) Numbering() (n Numbering, inner Command, ok bool) {
	if c.Kind() != KindNumbered {
		return n, c, false
	}
	r := Reader{data: c}
	r.Numbering(&n)
	return n, r.Rest(), true
}

// Kind is that of the outermost form.
func (c Command) Kind() Kind {
	if len(c) == 0 {
		return 0
	}
	return Kind(c[0] & kindMask)
}

// Op decodes a command that is a single op, numbered or not.
func (c Command) Op() (op Op, ok bool) {
	r := c.Body()
	if !r.Kind().IsOp() {
		return op, false
	}
	r.Op(&op)
	return op, !r.broken
}

// Ops yields every op in the command, in order, however it is grouped.
func (c Command) Ops() iter.Seq[Op] {
	return func(yield func(Op) bool) {
		var op Op
		for r := c.Body(); r.NextOp(&op) && yield(op); {
		}
	}
}

// Strict returns a copy that conflicts as a write and never answers Again.
func (c Command) Strict() Command {
	c = slices.Clone(c)
	c[0] |= strictBit
	return c
}

// WithoutStrict returns a copy that is not strict.
func (c Command) WithoutStrict() Command {
	c = slices.Clone(c)
	c[0] &^= strictBit
	return c
}

// IsForEveryGroup reports TH.FORGET or TH.PLAN, numbered or not. Ids and plans belong to no slot.
func (c Command) IsForEveryGroup() bool {
	body := c.Body()
	return body.Kind() == KindForget || body.Kind() == KindPlan
}

// IsStrict reports whether c came from Strict.
func (c Command) IsStrict() bool { return c[0]&strictBit != 0 }

// String describes the command in one line.
func (c Command) String() string {
	if _, err := c.ValidTouches(nil); err != nil && c.Validate() != nil {
		return fmt.Sprintf("invalid(%x)", []byte(c))
	}
	var words []string
	if c.IsStrict() {
		words = append(words, "strict")
	}
	n, inner, numbered := c.Numbering()
	if numbered {
		words = append(words, fmt.Sprintf("%x#%d/%d", n.Session, n.Number, n.Acked))
	}
	if n.Chained {
		words = append(words, fmt.Sprint("after", slices.Collect(c.Predecessors)))
	}
	if !inner.Kind().IsOp() {
		words = append(words, inner.Kind().String())
	}
	for op := range c.Ops() {
		words = append(words, fmt.Sprintf("%v(%q %q n=%d rate=%d/%d burst=%d ttl=%d flags=%#x)",
			op.Kind, op.Key, op.Hold, op.N, op.Limit, op.PeriodMs, op.Burst, op.TTLMs, op.Flags))
	}
	return strings.Join(words, " ")
}

// LogValue keeps a command's raw bytes out of the log.
func (c Command) LogValue() slog.Value { return slog.StringValue(c.String()) }

// Body returns a reader that stands after the numbering, if there is any.
// It is kept small enough to be inlined: copying a reader that a call has just
// filled stalls the processor for longer than a command takes to decode.
func (c Command) Body() Reader { return Reader{data: c.unnumbered()} }

// unnumbered is what follows the numbering, or nothing if that is malformed.
func (c Command) unnumbered() []byte {
	if c.Kind() != KindNumbered {
		return c
	}
	r := Reader{data: c}
	r.Take(1 + uint64(len(SessionID{})))
	r.Uvarint()
	if r.Uvarint(); c[0]&flagsBit != 0 {
		r.Bytes()
	}
	return r.Rest()
}

// Numbering reads the head of a numbered command. Only a chained one has predecessors.
func (r *Reader) Numbering(n *Numbering) (after Predecessors) {
	data, at := r.data, r.at+1+len(n.Session)
	if at > len(data) {
		r.fail()
		return nil
	}
	n.Chained, n.Session = data[r.at]&flagsBit != 0, SessionID(data[r.at+1:])
	number, at := uvarintAt(data, at)
	unacked, at := uvarintAt(data, at)
	if n.Number, n.Acked = number, number-unacked; n.Chained {
		size, start := uvarintAt(data, at)
		after, at = bytesAt(data, size, start)
	}
	r.moveTo(at)
	return after
}

// Group reads the head of a group, which that many parts follow.
func (r *Reader) Group() (kind Kind, parts int) {
	switch kind = Kind(r.Byte() & kindMask); kind {
	case KindCall:
		r.callHead()
	case KindCommit:
		r.CommitHead()
	}
	return kind, int(min(r.Uvarint(), MaxOps+1))
}

// Once reads the head of a TH.ONCE, which the command to run follows.
func (r *Reader) Once() (id []byte, ttlMs int64) {
	r.Take(1 + arrivalBytes)
	return r.Bytes(), r.Varint()
}

// CountOps counts the ops of the command that comes next, which must be the last.
// Only a transaction or a commit has to be read through.
func (r *Reader) CountOps() (ops int) {
	if r.Kind() == KindOnce {
		r.Once()
	}
	if r.Kind().IsOp() {
		return 1
	}
	if kind, parts := r.Group(); kind != KindMulti && kind != KindCommit {
		return parts
	}
	for op := (Op{}); r.NextOp(&op); {
		ops++
	}
	return ops
}

// NextOp decodes the next op, passing over the heads of groups and TH.ONCE.
func (r *Reader) NextOp(op *Op) bool {
	for !r.Done() {
		switch kind := r.Kind(); {
		case kind == KindOnce:
			r.Once()
		case kind.IsGroup():
			r.Group()
		default:
			r.Op(op)
			return true
		}
	}
	return false
}

// OnceBody passes over what TH.ONCE may wrap, an op or a group of ops, and returns it.
func (r *Reader) OnceBody() []byte {
	start, parts := r.at, 1
	if r.Kind().IsGroup() {
		_, parts = r.Group()
	}
	var op Op
	for range parts {
		r.Op(&op)
	}
	return r.data[start:r.at]
}

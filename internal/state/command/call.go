package command

import (
	"encoding/binary"
	"iter"
)

// Call is a program for a runner: a script, or a command on an opaque value. It never
// enters the log. A replica runs it in a draft of the state, and proposes the commit that results.
//
// It declares the keys that it may use, each with its caller's rights there. Every
// process that it passes lowers those to its own client's: see [Calls.Restrict].
type Call struct {
	// Owner stands for the caller, among users who take turns.
	Owner Owner
	// Trail tells callers apart where Owner cannot: an edge may not act for every user,
	// and two names may have one Owner. It grants nothing. See [Calls.Retrail].
	Trail uint64
	// ReadOnly is a promise, which the runner enforces.
	ReadOnly bool
	// Program means nothing in this package.
	Program []byte
	// ListsPlans means that it may spend only under Plans. That needs format 9.
	ListsPlans bool
	Plans      PlanList
	// ShunsPlans means that its group's plans may be out of date, so that it must not run if it uses one. See [Calls.ShunPlans].
	ShunsPlans bool

	declarations []byte
}

// Append encodes the call, as a whole command or as the next part of a transaction.
// It claims every right to the keys.
func (c Call) Append(dst []byte, keys [][]byte) Command {
	var flags byte
	if c.ReadOnly {
		flags |= callReadOnly
	}
	if c.ListsPlans {
		flags |= callListsPlans
	}
	dst = append(le.AppendUint32(append(dst, byte(KindCall)), uint32(c.Owner)), flags)
	dst = le.AppendUint64(append(dst, make([]byte, arrivalBytes)...), c.Trail) // no arrival yet
	dst = AppendBytes(dst, c.Program)
	if c.ListsPlans {
		dst = AppendBytes(dst, c.Plans)
	}
	dst = binary.AppendUvarint(dst, uint64(len(keys)))
	for _, key := range keys {
		dst = Op{Kind: KindDeclare, Key: key, N: int64(AccessAdmin)}.Append(dst)
	}
	return dst
}

// Redeclare appends a call without a number as Append does, with another program and other keys. It keeps its arrival, and has no trail yet.
func (c Command) Redeclare(dst, program []byte, keys [][]byte) Command {
	call, _ := c.Call()
	call.Program, call.Trail = program, 0
	out := call.Append(dst, keys)
	copy(arrivalField(out[len(dst):]), arrivalField(c))
	return out
}

// Keys yields the declared keys in order, with what the call may do to each.
func (c Call) Keys() iter.Seq2[[]byte, Access] {
	return func(yield func([]byte, Access) bool) {
		var op Op
		for r := (Reader{data: c.declarations}); r.NextOp(&op); {
			access := Access(op.N)
			if c.ReadOnly {
				access = AccessRead
			}
			if !yield(op.Key, access) {
				return
			}
		}
	}
}

// MayWrite goes by the call's rights, so whatever a user who can only read sends is a read.
func (c Call) MayWrite() bool {
	for _, access := range c.Keys() {
		if access > AccessRead {
			return true
		}
	}
	return false
}

// callHead reads what lies between a call's kind and its count.
func (r *Reader) callHead() (c Call) {
	if head := r.Take(4 + 1 + arrivalBytes + trailBytes); head != nil {
		c.Owner, c.Trail = Owner(le.Uint32(head)), le.Uint64(head[len(head)-trailBytes:])
		c.ReadOnly, c.ListsPlans = head[4]&callReadOnly != 0, head[4]&callListsPlans != 0
		c.ShunsPlans = head[4]&callShunsPlans != 0
	}
	c.Program = r.Bytes()
	if c.ListsPlans {
		c.Plans = r.Bytes()
	}
	return c
}

// call reads a whole call.
func (r *Reader) call() Call {
	r.Byte()
	c, keys := r.callHead(), r.Uvarint()
	start := r.at
	for op := (Op{}); keys > 0 && !r.Done(); keys-- {
		r.Op(&op)
	}
	c.declarations = r.data[start:r.at]
	return c
}

// Call decodes a command that is a call, numbered or not.
func (c Command) Call() (call Call, ok bool) {
	if r := c.Body(); r.Kind() == KindCall {
		return r.call(), true
	}
	return call, false
}

// HasCall reports whether the command is a call, or a transaction with one.
func (c Command) HasCall() bool {
	if kind := Command(c.unnumbered()).Kind(); kind != KindMulti {
		return kind == KindCall
	}
	for part := range c.Parts() {
		if part.Kind() == KindCall {
			return true
		}
	}
	return false
}

// Parts yields the parts of a transaction, or else the command itself, without any number.
func (c Command) Parts() iter.Seq[Command] {
	return func(yield func(Command) bool) {
		r := c.Body()
		if kind := r.Kind(); kind == KindMulti {
			r.Group()
		} else if kind == KindOnce || kind.IsOp() {
			yield(r.Rest())
			return
		}
		for !r.Done() {
			start := r.at
			if r.Kind() == KindOnce {
				r.Once()
			}
			if r.OnceBody(); !yield(r.data[start:r.at]) {
				return
			}
		}
	}
}

// A call's trail follows its arrival.
const callTrailAt, trailBytes = callArrivalAt + arrivalBytes, 8

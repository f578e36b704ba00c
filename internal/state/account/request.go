package account

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Request is a command on an account as a Machine takes it: decoded, and with the names of its records.
type Request struct {
	Command
	names names
	// purges is the kind of the record that a purge names, and otherwise zero.
	purges Kind
	err    error
	// format is the one in force.
	format format.Number
}

// Read takes a valid op of command.KindAccount. It appends a name to the buffer, and then points into both.
func (r *Request) Read(op *command.Op, buffer []byte, f format.Number) []byte {
	r.format = f
	start := len(buffer)
	buffer = op.AppendAccountName(buffer)
	if r.purges = 0; op.Verb() == command.VerbPurge {
		buffer = append(buffer, op.AccountArguments()...)
		r.Command, r.err = Command{}, nil
		if r.purges = r.names.parse(buffer[start:]); r.purges == 0 {
			r.err = errMalformed
		}
		return buffer
	}
	if r.err = r.decodeArguments(op, f); len(r.names.split(buffer[start:], len(op.Key))) > 0 {
		r.err = errPath
	}
	if r.err != nil {
		return buffer
	}
	r.Path = buffer[start : len(buffer)-1]
	if r.err = r.validate(r.names.depth); r.err == nil && len(r.ID) > 0 {
		buffer = append(append(buffer, '/', byte(kindOfID(r.Op))), r.ID...)
		r.names.bytes = buffer[start:]
	}
	return buffer
}

func kindOfID(op Op) Kind {
	if op <= OpEnd {
		return KindCall
	}
	return KindPayment
}

// Depth is how many levels it reads. That is zero if it is invalid.
func (r *Request) Depth() int {
	if r.err != nil {
		return 0
	}
	return r.names.depth
}

// HasID reports whether it also reads the record at PlaceOfID.
func (r *Request) HasID() bool {
	return r.err == nil && len(r.names.bytes) > int(r.names.ends[r.names.depth-1])
}

// NameAt takes one of those places.
func (r *Request) NameAt(p Place) []byte {
	if p == PlaceOfID {
		return r.names.bytes
	}
	return r.names.level(int(p))
}

// Reach says which records a command can make or enlarge, whatever state it meets.
type Reach struct {
	// Depth counts its levels, and NameBytes bounds the name of each.
	Depth, NameBytes int
	// Sets is for its last level. Uses means that it can make any below the customer.
	Sets, Uses bool
	// ID is the kind of record that it can make for that, or zero. IDNameBytes bounds the name of that record, made or not.
	ID          Kind
	IDNameBytes int
	// MayOpen and MayBeRefused are for TH.BEGIN, and the second for TH.CHARGE.
	MayOpen, MayBeRefused bool
}

// ReachOf takes a valid op of command.KindAccount, and is far quicker than to read it.
func ReachOf(op *command.Op) (r Reach) {
	below, verb := op.Hold[1:][:op.Hold[0]], op.Verb()
	r.Depth, r.NameBytes = min(1+bytes.Count(below, []byte("/")), MaxLevels), len(op.Key)+len(below)
	arguments := op.AccountArguments()
	switch r.IDNameBytes = r.NameBytes + len(arguments); verb {
	case command.VerbSet:
		r.Sets = true
	case command.VerbGrant, command.VerbRefund:
		r.ID = KindPayment
	case command.VerbCharge, command.VerbBegin, command.VerbEnd:
		r.MayOpen, r.MayBeRefused = verb == command.VerbBegin, verb != command.VerbEnd
		// An open call has all its records.
		if r.Uses = verb != command.VerbEnd || len(arguments) > 0 && arguments[0]&hasIfOpen == 0; r.Uses && op.N&command.AccountHasID != 0 {
			r.ID = KindCall
		}
	case command.VerbPurge:
		r.Depth, r.NameBytes = MaxLevels, r.IDNameBytes
	}
	return r
}

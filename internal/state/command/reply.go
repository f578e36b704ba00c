package command

import (
	"encoding/binary"
	"fmt"
	"iter"
	"strconv"
	"strings"
)

// Reply is one encoded value: a Type, then its contents. An array's head is
// followed by its elements.
type Reply []byte

// Type says what a Value is. The values are part of the disk format.
type Type uint8

const (
	TypeStatus Type = iota + 1
	TypeNil
	TypeInt
	TypeBulk
	TypeArray
	TypeError
	// TypeAgain never reaches a client: see [Reply.IsAgain].
	TypeAgain
	// TypeNeedsRunner never reaches a client either: see [Reply.NeedsRunner].
	TypeNeedsRunner
	// The rest are for calls. RESP2 writes each as its plainer cousin.
	TypeNilArray // as TypeNil
	TypeDouble   // as TypeBulk
	TypeMap      // as TypeArray, of names and values in turn
	TypePairs    // as TypeArray; RESP3 puts each two elements in an array of their own
	// TypeDraws is no reply, but what the record of an open joint hold has in place of one. It is encoded as TypeBulk is.
	TypeDraws
	// TypePlan and TypeBooks are the same for the record of a plan, and of a key's books.
	TypePlan
	TypeBooks
)

// HasElements reports whether a value of this type is a head, which elements follow.
func (t Type) HasElements() bool { return t == TypeArray || t == TypeMap || t == TypePairs }

// Code classifies an error. The values are part of the disk format.
type Code uint8

const (
	CodeErr Code = iota + 1
	CodeWrongType
	CodeNoAuth
	CodeNoPerm
	CodeTryAgain
	CodeLoading
	CodeClusterDown
	CodeOOM
	CodeUnknown
	// CodeSessionExpired refuses a numbered command whose session has ended or
	// whose number was acknowledged. This copy did not run and no later one
	// will, but an earlier one may have, so its prefix is UNKNOWN.
	CodeSessionExpired
	// CodeVerbatim has no prefix: its text is the whole line. It is for what a call makes,
	// which is an outcome even if a script has made it look like a refusal.
	CodeVerbatim
	// CodeAborted is CodeVerbatim for a command that passed a limit on calls. None of it
	// took effect, even if it was a transaction.
	CodeAborted
	codesEnd
)

var prefixes = [codesEnd]string{
	"ERR", "ERR", "WRONGTYPE", "NOAUTH", "NOPERM", "TRYAGAIN", "LOADING", "CLUSTERDOWN", "OOM", "UNKNOWN", "UNKNOWN", "", "",
}

// String is the prefix that a Redis client sees.
func (c Code) String() string {
	if c >= codesEnd {
		c = CodeErr
	}
	return prefixes[c]
}

// IsVerbatim reports whether the text of such an error is the whole line.
func (c Code) IsVerbatim() bool { return c == CodeVerbatim || c == CodeAborted }

// IsOutcome reports whether a reply with this code, which may be zero, came from
// running the command, so that every other copy would get the same.
func (c Code) IsOutcome() bool { return c == 0 || c == CodeErr || c == CodeWrongType || c.IsVerbatim() }

// AppendOK appends the status OK.
func AppendOK(dst []byte) Reply { return append(dst, byte(TypeStatus), 2, 'O', 'K') }

// AppendStatus appends a simple string.
func AppendStatus(dst []byte, text string) Reply {
	return AppendBytes(append(dst, byte(TypeStatus)), text)
}

// AppendNil appends the missing value.
func AppendNil(dst []byte) Reply { return append(dst, byte(TypeNil)) }

// AppendInt appends an integer.
func AppendInt(dst []byte, n int64) Reply { return binary.AppendVarint(append(dst, byte(TypeInt)), n) }

// AppendVerdict starts an array of under 128 integers with the first two: whether a check was granted, and what is left.
// It may use any spare capacity of dst.
func AppendVerdict(dst []byte, elements byte, granted bool, left int64) Reply {
	var one byte
	if granted {
		one = 2
	}
	return AppendVarintAtOnce(append(dst, byte(TypeArray), elements, byte(TypeInt), one, byte(TypeInt)), left)
}

// AppendBulk appends a byte string.
func AppendBulk(dst, b []byte) Reply { return AppendBytes(append(dst, byte(TypeBulk)), b) }

// AppendArray starts an array. The caller then appends that many elements.
func AppendArray(dst []byte, elements int) Reply {
	return binary.AppendUvarint(append(dst, byte(TypeArray)), uint64(elements))
}

// AppendNilArray appends the reply of a transaction that did not run.
func AppendNilArray(dst []byte) Reply { return append(dst, byte(TypeNilArray)) }

// AppendDouble appends a number that has been written out.
func AppendDouble(dst, text []byte) Reply { return AppendBytes(append(dst, byte(TypeDouble)), text) }

// AppendMap starts a map. The caller then appends that many names, each followed by its value.
func AppendMap(dst []byte, pairs int) Reply {
	return binary.AppendUvarint(append(dst, byte(TypeMap)), uint64(2*pairs))
}

// AppendPairs starts a list of pairs. The caller then appends twice that many values, none with elements.
func AppendPairs(dst []byte, pairs int) Reply {
	return binary.AppendUvarint(append(dst, byte(TypePairs)), uint64(2*pairs))
}

// AppendInts appends a whole array of integers.
func AppendInts(dst []byte, ints ...int64) Reply {
	dst = AppendArray(dst, len(ints))
	for _, n := range ints {
		dst = AppendInt(dst, n)
	}
	return dst
}

// AppendError appends an error. The text leaves out the code's prefix.
func AppendError(dst []byte, code Code, text string) Reply {
	return AppendBytes(append(dst, byte(TypeError), byte(code)), text)
}

// AppendAgain appends the reply that IsAgain recognises.
func AppendAgain(dst []byte) Reply { return append(dst, byte(TypeAgain)) }

// IsAgain reports that a read or add met a deadline and did nothing. Its
// proposer must send it again, Strict, under the same number.
func (r Reply) IsAgain() bool { return len(r) > 0 && Type(r[0]) == TypeAgain }

// NeedsRunner reports that a command met a value that only a runner can deal with, or
// that a commit's keys had changed. It did nothing, and has no outcome yet.
func (r Reply) NeedsRunner() bool { return len(r) > 0 && Type(r[0]) == TypeNeedsRunner }

// isOutcome reports whether a session may keep r for a client.
func (r Reply) isOutcome() bool {
	return r.Valid() && r.Code().IsOutcome() && !r.IsAgain() && !r.NeedsRunner()
}

// Code is that of the error that r is, or zero if it is none.
func (r Reply) Code() Code {
	if len(r) < 2 || Type(r[0]) != TypeError {
		return 0
	}
	return Code(r[1])
}

// Value is a decoded value, or the head of an array.
type Value struct {
	Type  Type
	Code  Code   // of an error
	Int   int64  // an integer, or the number of elements that follow
	Bytes []byte // a status, a bulk, or an error's text; points into the reply
}

// Next splits off the first value. It is safe on any bytes: ok is false if
// they are empty or malformed.
func (r Reply) Next() (v Value, rest Reply, ok bool) {
	in := Reader{data: r}
	switch v.Type = Type(in.Byte()); v.Type {
	case TypeNil, TypeAgain, TypeNeedsRunner, TypeNilArray:
	case TypeStatus, TypeBulk, TypeDouble, TypeDraws, TypePlan, TypeBooks:
		v.Bytes = in.Bytes()
	case TypeInt:
		v.Int = in.Varint()
	case TypeArray, TypeMap, TypePairs:
		elements := in.Uvarint()
		if elements > uint64(len(in.Rest())) {
			in.fail()
		}
		v.Int = int64(elements)
	case TypeError:
		v.Code, v.Bytes = Code(in.Byte()), in.Bytes()
	default:
		in.fail()
	}
	if in.broken {
		return Value{}, nil, false
	}
	return v, in.Rest(), true
}

// CutInt is Next for a value that should be an integer, and much cheaper.
func (r Reply) CutInt() (n int64, rest Reply, ok bool) {
	if len(r) == 0 || Type(r[0]) != TypeInt {
		return 0, r, false
	}
	n, size := binary.Varint(r[1:])
	return n, r[1+max(size, 0):], size > 0
}

// CutArray is Next for the head of an array.
func (r Reply) CutArray() (elements int, rest Reply, ok bool) {
	if len(r) == 0 || Type(r[0]) != TypeArray {
		return 0, r, false
	}
	n, size := binary.Uvarint(r[1:])
	return int(n), r[1+max(size, 0):], size > 0 && n < uint64(len(r))
}

// Split splits off the first value together with its elements, if it has any.
func (r Reply) Split() (first, rest Reply, ok bool) {
	rest = r
	for due := int64(1); due > 0; due-- {
		var v Value
		if v, rest, ok = rest.Next(); !ok {
			return nil, nil, false
		}
		if v.Type.HasElements() {
			due += v.Int
		}
	}
	return r[:len(r)-len(rest)], rest, true
}

// Elements yields those of an array, or a map's names and values in turn. It is safe on any bytes.
func (r Reply) Elements() iter.Seq[Reply] {
	return func(yield func(Reply) bool) {
		head, rest, _ := r.Next()
		for due := head.Int; head.Type.HasElements() && due > 0; due-- {
			element, after, ok := rest.Split()
			if rest = after; !ok || !yield(element) {
				return
			}
		}
	}
}

// Fields yields the names and values of a map.
func (r Reply) Fields() iter.Seq2[string, Reply] {
	return func(yield func(string, Reply) bool) {
		var name Value
		isName := true
		for element := range r.Elements() {
			if isName {
				name, _, _ = element.Next()
			} else if !yield(string(name.Bytes), element) {
				return
			}
			isName = !isName
		}
	}
}

// Valid reports whether r is exactly one well-formed value.
func (r Reply) Valid() bool {
	_, rest, ok := r.Split()
	return ok && len(rest) == 0
}

// Ints appends the elements of a flat array of integers. ok is false for any other reply.
func (r Reply) Ints(dst []int64) (ints []int64, ok bool) {
	head, rest, ok := r.Next()
	if !ok || head.Type != TypeArray {
		return dst, false
	}
	for range head.Int {
		var v Value
		if v, rest, ok = rest.Next(); !ok || v.Type != TypeInt {
			return dst, false
		}
		dst = append(dst, v.Int)
	}
	return dst, true
}

// String prints a reply as OK, nil, 7, "7", [1 7], ERR text, or again.
func (r Reply) String() string {
	if !r.Valid() {
		return fmt.Sprintf("invalid(%x)", []byte(r))
	}
	v, rest, _ := r.Next()
	switch v.Type {
	case TypeStatus:
		return string(v.Bytes)
	case TypeNil, TypeNilArray:
		return "nil"
	case TypeInt:
		return strconv.FormatInt(v.Int, 10)
	case TypeBulk, TypeDouble, TypeDraws, TypePlan, TypeBooks:
		return strconv.Quote(string(v.Bytes))
	case TypeError:
		if v.Code.IsVerbatim() {
			return string(v.Bytes)
		}
		return v.Code.String() + " " + string(v.Bytes)
	case TypeNeedsRunner:
		return "needs a runner"
	case TypeAgain:
		return "again"
	}
	elements := make([]string, v.Int)
	for i := range elements {
		var element Reply
		element, rest, _ = rest.Split()
		elements[i] = element.String()
	}
	return "[" + strings.Join(elements, " ") + "]"
}

package script

import (
	"bytes"
	"encoding/binary"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/script/values"
)

// A call's program is one of these bytes, and then a list of arguments.
const (
	programScript  byte = iota + 1 // its source, then ARGV
	programCommand                 // a command's name, then its arguments
	_
	programGuard   // a command.Version for each key. It begins a transaction, and has no reply
	programLearned // how many of its keys are in KEYS, as a number, and then a programScript: see Learner
)

// Builder makes calls for one client. Each lasts until the next, and has yet to be validated.
type Builder struct {
	// Owner stands for the client's user.
	Owner command.Owner
	// Prefix is that of the client's database.
	Prefix []byte
	// ListsPlans and Plans are for scripts, as in command.Call.
	ListsPlans bool
	Plans      command.PlanList

	out     command.Command
	program []byte
}

// Bytes is the builder's memory.
func (b *Builder) Bytes() int { return cap(b.out) + cap(b.program) }

// Trim gives that memory back.
func (b *Builder) Trim() { b.out, b.program = nil, nil }

// Eval calls a script.
func (b *Builder) Eval(source []byte, keys, args [][]byte, readOnly bool) command.Command {
	b.program = appendArgs(appendArgs(append(b.program[:0], programScript), source), args...)
	return b.call(b.stored(keys), readOnly)
}

// Command calls a command of package values. args begin with its name, and suit its arity.
func (b *Builder) Command(cmd *values.Command, args [][]byte) command.Command {
	b.program = appendArgs(append(b.program[:0], programCommand), args...)
	return b.call(b.stored(keysOf(cmd, args)), cmd.ReadOnly)
}

// Guard is the first part of a transaction that must run only if the keys are unchanged.
func (b *Builder) Guard(keys [][]byte, versions []command.Version) command.Command {
	b.program = append(b.program[:0], programGuard)
	for _, v := range versions {
		b.program = appendArgs(b.program, v.Append(nil))
	}
	return b.call(keys, true)
}

// IsGuarded reports whether a transaction begins with a Guard.
func IsGuarded(transaction command.Command) bool {
	for first := range transaction.Parts() {
		call, ok := first.Call()
		return ok && bytes.HasPrefix(call.Program, []byte{programGuard})
	}
	return false
}

func (b *Builder) call(keys [][]byte, readOnly bool) command.Command {
	call := command.Call{Owner: b.Owner, ReadOnly: readOnly, Program: b.program, ListsPlans: b.ListsPlans && b.program[0] == programScript, Plans: b.Plans}
	b.out = call.Append(b.out[:0], keys)
	return b.out
}

// Stored is the name under which a key of the client's database is stored.
func (b *Builder) Stored(key []byte) []byte {
	return append(b.Prefix[:len(b.Prefix):len(b.Prefix)], key...)
}

func (b *Builder) stored(keys [][]byte) [][]byte {
	if len(b.Prefix) == 0 {
		return keys
	}
	stored := make([][]byte, len(keys))
	for i, key := range keys {
		stored[i] = b.Stored(key)
	}
	return stored
}

// MayShowValue reports whether a valid command's reply can hold what a key does, or whatever
// a script makes. Any other reply is about as short as its command.
func MayShowValue(cmd command.Command) bool {
	if cmd.Kind() == command.KindGet { // the commonest by far
		return true
	}
	for part := range cmd.Parts() {
		if call, ok := part.Call(); ok && programShowsValue(call.Program) {
			return true
		}
		for op := range part.Ops() {
			if op.ShowsValue() {
				return true
			}
		}
	}
	return false
}

func programShowsValue(program []byte) bool {
	var space [8][]byte
	kind, args := parseProgram(program, space[:0])
	if kind != programCommand || len(args) == 0 {
		return kind == programScript
	}
	cmd := values.Lookup(args[0])
	return cmd == nil || cmd.ShowsValue(args)
}

func keysOf(cmd *values.Command, args [][]byte) (keys [][]byte) {
	if cmd.LastKey == cmd.FirstKey && !cmd.CountsKeys { // nearly all
		return args[cmd.FirstKey : cmd.FirstKey+1]
	}
	places, _ := cmd.KeyPlaces(args)
	for _, i := range places {
		keys = append(keys, args[i])
	}
	return keys
}

func appendArgs(dst []byte, args ...[]byte) []byte {
	for _, arg := range args {
		dst = append(binary.AppendUvarint(dst, uint64(len(arg))), arg...)
	}
	return dst
}

// parseProgram is safe on any bytes: kind is zero if they are malformed.
func parseProgram(program []byte, dst [][]byte) (kind byte, args [][]byte) {
	if _, program = cutLearned(program); len(program) == 0 {
		return 0, dst
	}
	for rest := program[1:]; len(rest) > 0; {
		size, n := binary.Uvarint(rest)
		if n <= 0 || size > uint64(len(rest)-n) {
			return 0, dst
		}
		end := n + int(size)
		dst, rest = append(dst, rest[n:end:end]), rest[end:]
	}
	return program[0], dst
}

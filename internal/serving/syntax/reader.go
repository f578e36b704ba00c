package syntax

import (
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Reader reads arguments. It remembers the first mistake and yields zeros from then
// on, so that each command reads as a plain list of its arguments.
type Reader struct {
	Args [][]byte // not yet read
	Err  error
}

// Fail records a mistake, unless there has been one.
func (r *Reader) Fail(err error) {
	if r.Err == nil {
		r.Err = err
	}
	r.Args = nil
}

// Bytes reads any argument.
func (r *Reader) Bytes() []byte {
	if len(r.Args) == 0 {
		r.Fail(ErrSyntax)
		return nil
	}
	arg := r.Args[0]
	r.Args = r.Args[1:]
	return arg
}

// Int reads an integer.
func (r *Reader) Int() int64 {
	n, ok := ParseInt(r.Bytes())
	if !ok {
		r.Fail(ErrNotInteger)
		return 0
	}
	return n
}

// expect fails, with the argument's name, if there is none left.
func (r *Reader) expect(name string) {
	if len(r.Args) == 0 && r.Err == nil {
		r.Fail(fmt.Errorf("ERR %s is missing", name))
	}
}

// NamedInt is Int with errors that say which argument is wrong.
func (r *Reader) NamedInt(name string) int64 {
	if len(r.Args) == 0 {
		r.expect(name)
		return 0
	}
	text := r.Bytes()
	n, ok := ParseInt(text)
	if !ok {
		r.Fail(fmt.Errorf("ERR %s is not an integer or out of range: '%s'", name, Clip(text)))
	}
	return n
}

// Named is Bytes with an error that says which argument is missing.
func (r *Reader) Named(name string) []byte {
	r.expect(name)
	return r.Bytes()
}

// Word reads the next argument only if it is the given upper-case word.
func (r *Reader) Word(word string) bool {
	found := len(r.Args) > 0 && Is(r.Args[0], word)
	if found {
		r.Args = r.Args[1:]
	}
	return found
}

// ParseInt is that of package command.
func ParseInt(text []byte) (int64, bool) { return command.ParseInt(text) }

// Is reports whether arg spells the upper-case word, in either case.
func Is(arg []byte, word string) bool {
	return len(arg) == len(word) && (string(arg) == word || isInAnyCase(arg, word))
}

func isInAnyCase(arg []byte, word string) bool {
	for i, c := range arg {
		if upper(c) != word[i] {
			return false
		}
	}
	return true
}

func upper(c byte) byte {
	if c-'a' < 26 {
		return c - 'a' + 'A'
	}
	return c
}

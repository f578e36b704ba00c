package syntax

import (
	"bytes"
	"errors"
	"fmt"
)

// An error's text is the whole line that the client sees. Where Redis has a text
// for the same mistake, it is Redis's.
var (
	ErrSyntax     = errors.New("ERR syntax error")
	ErrNotInteger = errors.New("ERR value is not an integer or out of range")
	// ErrString says that a key is to be set to something other than an integer, which takes a call.
	ErrString = errors.New("ERR the value is not an integer")
)

// NotInOnceError is for a TH.ONCE around something that is not in this package, or around another.
type NotInOnceError struct{ Args [][]byte }

func (e *NotInOnceError) Error() string {
	return fmt.Sprintf("ERR '%s' is not allowed inside 'th.once'", bytes.ToLower(Clip(e.Args[0])))
}

// MaxQuotedBytes bounds how much of a client's input an error repeats.
const MaxQuotedBytes = 128

// Clip shortens an argument for an error's text.
// As in Redis, it also ends at a NUL.
func Clip(arg []byte) []byte {
	arg, _, _ = bytes.Cut(arg[:min(len(arg), MaxQuotedBytes)], []byte{0})
	return arg
}

// ErrArity is the error for the wrong number of arguments.
func ErrArity(name string) error {
	return fmt.Errorf("ERR wrong number of arguments for '%s' command", name)
}

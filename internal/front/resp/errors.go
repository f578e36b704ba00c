package resp

import (
	"errors"
	"fmt"
)

// In this package an error's text is the whole line that the client sees.
// Where Redis has a text for the same mistake, it is Redis's.
var (
	errSyntax     = errors.New("ERR syntax error")
	errNotInteger = errors.New("ERR value is not an integer or out of range")
	errNotInMulti = errors.New("ERR Command not allowed inside a transaction")
	errHTTP       = errors.New("ERR this port speaks the Redis protocol, not HTTP")
)

// maxQuotedBytes bounds how much of a client's input an error repeats.
const maxQuotedBytes = 128

func clip(arg []byte) []byte { return arg[:min(len(arg), maxQuotedBytes)] }

func errArity(name string) error {
	return fmt.Errorf("ERR wrong number of arguments for '%s' command", name)
}

func errSubcommand(name string, sub []byte, supported string) error {
	return fmt.Errorf("ERR unknown subcommand or wrong number of arguments for '%s'. %s supports %s", clip(sub), name, supported)
}

package resp

import (
	"errors"
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
)

// In this package an error's text is the whole line that the client sees.
// Where Redis has a text for the same mistake, it is Redis's.
var (
	errNotInMulti = errors.New("ERR Command not allowed inside a transaction")
	errHTTP       = errors.New("ERR this port speaks the Redis protocol, not HTTP")
)

func errSubcommand(name string, sub []byte, supported string) error {
	return fmt.Errorf("ERR unknown subcommand or wrong number of arguments for '%s'. %s supports %s", syntax.Clip(sub), name, supported)
}

package frame

import (
	"cmp"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
)

// Program is what a client says of itself in its hello, as two strings that each
// follow their length, and a number. It is shown to operators.
type Program struct {
	// Version names its release.
	Version string `json:"version"`
	// Edge is an edge's host and port. A Go client has none, since there may be thousands.
	Edge string `json:"edge,omitempty"`
	// Instance is the same in all the connections of one edge or client. Versions before 0.3 send none, and are refused.
	Instance uint64 `json:"-"`
	// Pinned means that it was given the name of its cluster or store, and uses no other. It follows as a 1, or is left out.
	Pinned bool `json:"pinned,omitempty"`
}

// MaxNameBytes is the length at which a Program's strings are cut.
const MaxNameBytes = 80

// UnknownVersion stands for the release of a program that names none.
const UnknownVersion = "unknown"

// Encode returns the tail of a hello.
func (p Program) Encode() []byte {
	var w wire.Writer
	w.Bytes([]byte(printable([]byte(p.Version))))
	w.Bytes([]byte(printable([]byte(p.Edge))))
	w.Uint(p.Instance)
	if p.Pinned {
		w.Uint(1)
	}
	return w
}

// ReadProgram takes what it cannot read as unknown.
func ReadProgram(payload []byte) Program {
	r := wire.NewReader(payload)
	return Program{Version: cmp.Or(printable(r.Bytes()), UnknownVersion), Edge: printable(r.Bytes()), Instance: r.Uint(), Pinned: r.Uint() == 1}
}

// printable makes a client's text short, and safe to show in a terminal.
func printable(text []byte) string {
	return strings.Map(func(r rune) rune {
		if r <= ' ' || r > '~' {
			return '?'
		}
		return r
	}, string(text[:min(len(text), MaxNameBytes)]))
}

// Package format numbers what replicas must agree on beyond one release: the frames
// between them, the commands in their history and what those mean, and their folders
// and backups. One number covers all of that.
//
// A release runs at a [Range] of formats, and a cluster has one in force. Installing a
// release changes nothing, so it can be taken back. Once every replica has a newer
// format, an operator activates it, and a barrier in the history puts it in force.
// docs/internals/formats.md says how to add one.
package format

import (
	"fmt"
	"math"
	"sync/atomic"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
)

// Number names a format. Zero means that none is known yet.
type Number uint16

// Write encodes the number.
func (n Number) Write(w *wire.Writer) { w.Uint(uint64(n)) }

// Read decodes a number.
func Read(r *wire.Reader) Number { return Number(r.Below(math.MaxUint16 + 1)) }

// Highest is a number that only rises. It is safe for concurrent use.
type Highest struct{ number atomic.Uint32 }

// Get returns the highest so far.
func (h *Highest) Get() Number { return Number(h.number.Load()) }

// Raise takes f, if that is higher.
func (h *Highest) Raise(f Number) {
	for was := h.number.Load(); was < uint32(f) && !h.number.CompareAndSwap(was, uint32(f)); {
		was = h.number.Load()
	}
}

// First is the format of the first release, version 0.1. Lower numbers were never activated:
// they are those of the folders of earlier builds.
const First Number = 7

// Eight is the format of version 0.2. Code that differs by format compares with it: f >= format.Eight.
const Eight Number = 8

// Nine is the format of version 0.3.
const Nine Number = 9

// Ten is the format of version 0.4.
const Ten Number = 10

// Eleven is the format of version 0.5.
const Eleven Number = 11

// FirstKeyed is the earliest whose hashes have secret keys. A backup from before it is given some as it is restored.
const FirstKeyed Number = 6

// Range is the formats at which a release can run. In those below Served it recovers what was stored, and takes no command.
type Range struct{ Oldest, Served, Newest Number }

// Supported is this release's range. It must include the newest format of the release before.
var Supported = Range{Oldest: First, Served: Ten, Newest: Eleven}

// Has reports whether f is in the range.
func (r Range) Has(f Number) bool { return r.Oldest <= f && f <= r.Newest }

// Check returns an *Error unless the range has f, which is the format of the thing named.
func (r Range) Check(thing string, f Number) error {
	if r.Has(f) {
		return nil
	}
	return &Error{thing, f, r}
}

func (r Range) String() string {
	if r.Oldest == r.Newest {
		return fmt.Sprint("format ", r.Newest)
	}
	return fmt.Sprintf("formats %d to %d", r.Oldest, r.Newest)
}

// Error says that something needs another release, and what to do about it.
type Error struct {
	Thing     string
	Format    Number
	Supported Range
}

func (e *Error) Error() string {
	advice := fmt.Sprintf("Install a release that has format %d: a format that has been activated cannot be rolled back", e.Format)
	switch {
	case e.Format < First:
		advice = "Take a backup with the release that wrote it, and restore that into empty folders with this one"
	case e.Format < e.Supported.Oldest:
		advice = "Upgrade one release at a time, and activate each format before the next upgrade"
	}
	return fmt.Sprintf("%s is in format %d, and this release has only %v. %s", e.Thing, e.Format, e.Supported, advice)
}

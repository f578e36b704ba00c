package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A cursor is a place in the table, and above that a date: a mark, and the low bits of the era in which the
// listing began. A listing may move to another replica, which must not show a state from before that.
//
// The mark of a fresh scan is command.FreshCursor. That of any other is datedCursor,
// which is low enough for a client that keeps a cursor in a float.
const (
	placeBits   = 31
	eraBits     = 21
	datedCursor = 1 << (placeBits + eraBits)
)

// Reached reports whether the machine is far enough on for a cursor.
func (m *Machine) Reached(cursor uint64) bool {
	if cursor < datedCursor || cursor == command.FreshScan {
		return true
	}
	erasSince := (m.sessions.era - cursor>>placeBits) % (1 << eraBits)
	return erasSince < 1<<(eraBits-1)
}

// splitCursor gives a date to a cursor that starts a listing.
func (m *Machine) splitCursor(cursor uint64) (date, place uint64) {
	switch {
	case cursor == command.FreshScan:
		return command.FreshCursor | m.sessions.era<<placeBits, 0
	case cursor == 0 && m.datesCursors():
		return datedCursor | m.sessions.era%(1<<eraBits)<<placeBits, 0
	}
	return cursor >> placeBits << placeBits, cursor % (1 << placeBits)
}

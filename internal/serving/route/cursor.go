package route

import (
	"errors"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A listing goes through the groups in the order of their numbers, so the store's cursor is a group's number
// and that group's cursor. A fresh one has bits to spare. Any other must stay small enough for a float.
const (
	groupBits    = 8
	groupAt      = command.ShortCursorBits
	freshGroupAt = 63 - groupBits
	countAt      = groupAt + groupBits
)

// WithGroupCount notes, in a cursor that is not fresh, how many groups there were when its listing began. It then needs all its 64 bits.
func WithGroupCount(cursor uint64, groups int) uint64 {
	if cursor == 0 {
		return 0
	}
	return cursor | uint64(groups-1)<<countAt
}

// CutGroupCount is the reverse. A single cluster's cursor counts one.
func CutGroupCount(counted uint64) (cursor uint64, groups int) {
	return counted % (1 << countAt), int(counted>>countAt) + 1
}

var errGroupsUnknown = errors.New("the cursor is from a store of more groups than are known here")

// SplitCursor returns a group's number, and the cursor to give it.
func SplitCursor(cursor uint64) (group int, inner uint64) {
	switch {
	case cursor == command.FreshScan:
		return 0, cursor
	case command.IsFresh(cursor):
		group, inner = int(cursor&^command.FreshCursor>>freshGroupAt), cursor%(1<<freshGroupAt)
		if inner == 0 {
			return group, command.FreshScan
		}
		return group, inner | command.FreshCursor
	}
	return int(cursor >> groupAt), command.LengthenCursor(cursor % (1 << groupAt))
}

// NextCursor returns what follows a cursor, once its group has answered with inner.
func NextCursor(cursor, inner uint64, groups int) uint64 {
	group, _ := SplitCursor(cursor)
	if inner == 0 {
		group++
	}
	switch {
	case group == groups:
		return 0
	case command.IsFresh(cursor):
		return command.FreshCursor | uint64(group)<<freshGroupAt | inner%(1<<freshGroupAt)
	}
	return uint64(group)<<groupAt | command.ShortenCursor(inner)
}

// StoreCursor lets a listing go on that began while the store was one cluster. That is now its first group.
// A cluster's cursor has the highest bit of a group's number set.
func (v *View) StoreCursor(cursor uint64) uint64 {
	grown := v.Map != nil && v.Map.Origin != 0
	if group := cursor >> groupAt; grown && group>>(groupBits-1) == 1 && group >= uint64(len(v.InUse)) {
		return command.ShortenCursor(cursor)
	}
	return cursor
}

// BeyondLast judges a cursor whose group is not known. It may be from an edge that has heard of a split sooner, and
// then the listing must not seem to have ended. One that is as large as a cluster's is simply beyond the end.
func BeyondLast(group int) error {
	if group>>(groupBits-1) == 0 {
		return errGroupsUnknown
	}
	return nil
}

// Order returns the groups by their numbers, or nil unless they are known to make a whole store.
func (v *View) Order() []int {
	switch {
	case v.Stage == Whole:
		return v.InUse
	case v.Map == nil:
		return nil
	}
	return v.Map.Order()
}

// Page is one step of a listing.
type Page struct {
	// Number is that of the group to ask, and Cursor what to give it.
	Number int
	Cursor uint64

	ofStore uint64
	groups  int
}

// PageAt takes a client's cursor, and how many groups are being listed.
func (v *View) PageAt(cursor uint64, groups int) Page {
	p := Page{Cursor: cursor, groups: groups}
	if groups > 1 {
		p.ofStore = v.StoreCursor(cursor)
		p.Number, p.Cursor = SplitCursor(p.ofStore)
	}
	return p
}

// Next returns the client's cursor, once the group has answered with one of its own.
func (p Page) Next(inner uint64) uint64 {
	if p.groups == 1 {
		return inner
	}
	return NextCursor(p.ofStore, inner, p.groups)
}

// ToConfirm returns how many of the first groups must pass a fence before the client gets its next cursor. They may
// have been listed through another edge, after a split that this one has yet to hear of, and then the listing must not end.
func (p Page) ToConfirm(next uint64) int {
	if next != 0 {
		return 0
	}
	return p.groups - 1
}

package command

import (
	"bytes"
	"fmt"
)

// These are the refusals of a store that has several groups. Package slot says where a command belongs.

const (
	textCrossSlot  = "CROSSSLOT "
	textWrongGroup = "WRONGGROUP "
)

// CrossSlot refuses a command that no group may run. It begins with Redis's words.
var CrossSlot = AppendError(nil, CodeAborted, textCrossSlot+
	"Keys in request don't hash to the same slot; give them one tag, as in {acme}:a and {acme}:b, and send TH.FORGET alone. The command did not run")

// CrossSlotOutcome is CrossSlot as a session remembers it.
var CrossSlotOutcome = AppendError(nil, CodeAborted, textCrossSlot+"Keys in request don't hash to the same slot")

// WrongGroup is a replica's refusal of a command for another group. No session remembers it. It is given only
// once the command's session is known to have no reply to it, so no copy has run in this group, and none will.
func WrongGroup(slot int) Reply {
	return AppendError(nil, CodeAborted, fmt.Sprintf("%sslot %d belongs to another group; send the command through an edge. It did not run", textWrongGroup, slot))
}

// IsMisplaced reports any of those.
func (r Reply) IsMisplaced() bool { return r.isAbortedAs(textCrossSlot) || r.IsWrongGroup() }

// IsWrongGroup reports that refusal.
func (r Reply) IsWrongGroup() bool { return r.isAbortedAs(textWrongGroup) }

func (r Reply) isAbortedAs(prefix string) bool {
	if r.Code() != CodeAborted {
		return false
	}
	v, _, _ := r.Next()
	return bytes.HasPrefix(v.Bytes, []byte(prefix))
}

// GroupDown is the refusal of an edge or a Go client that cannot reach one of its groups.
var GroupDown = AppendError(nil, CodeTryAgain, "the group that owns these keys is not answering; the command did not run")

// IsGroupDown reports that refusal. It says nothing about the edge that gave it, nor about other keys.
func (r Reply) IsGroupDown() bool { return bytes.Equal(r, GroupDown) }

// An edge keeps only the low ShortCursorBits of a group's cursor, to have room for the group's number.
// That is the place and a part of the date. ShortCursor, with no higher bit, tells a replica so.
const (
	ShortCursorBits = 45
	ShortCursor     = 1 << ShortCursorBits
)

// ShortenCursor takes one that is not fresh.
func ShortenCursor(cursor uint64) uint64 { return cursor % ShortCursor }

// LengthenCursor returns a cursor that goes on from the same place as the one that was shortened.
func LengthenCursor(short uint64) uint64 {
	if short == 0 {
		return 0
	}
	return ShortCursor | short
}

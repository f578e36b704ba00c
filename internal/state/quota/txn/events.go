package txn

import (
	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// What is an event is decided here, and in money/events.go for checks and store/lapses.go for holds.
//
// A budget has run out when it would have nothing even if all its holds came back. So an estimate raises no alarm.

// NoteRefusal is for a check that had no room.
func (t *Txn) NoteRefusal(op *command.Op, now command.Time, balance int128.Int, otherKeys ...[]byte) {
	if !t.store.HasFeed() || op.N == 0 || !AsksForQuota(op) {
		return
	}
	event := events.Event{Kind: events.Refused, Time: now, Key: op.Key, Amount: op.N, Left: balance.Clamped()}
	if record.Needs[op.Kind] != record.KindCounter {
		event.Kind, event.Limit, event.PeriodMs = events.Limited, op.Limit, op.PeriodMs
	}
	t.store.Feed.Note(&event, otherKeys...)
}

package draft

import (
	"bytes"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// What a draft does about the holds of format 8, which stay open in later formats.

// borrowedBalances follows one command of a draft on counters that holds of format 8 have taken below zero.
type borrowedBalances struct {
	seen     [][]byte
	anyIsSet bool
}

// SetsBorrowedBalance reports that the command has set a balance which it, or its watcher, had seen with a held
// allowance as a debt. That may be a top-up, which would lose what is held, so the command must be aborted.
func (d *Draft) SetsBorrowedBalance() bool { return d.borrowed.anyIsSet }

func (d *Draft) isBorrowed(key []byte) bool {
	c := d.peek(key)
	return c.Holds.Borrowed && c.Balance.Less(int128.Int{})
}

func (d *Draft) hasSeenBorrowed(key []byte) bool {
	return slices.ContainsFunc(d.borrowed.seen, func(other []byte) bool { return bytes.Equal(other, key) })
}

// seeBalance comes before a key's balance is shown.
func (d *Draft) seeBalance(key []byte) {
	if d.isBorrowed(key) && !d.hasSeenBorrowed(key) {
		d.borrowed.seen = append(d.borrowed.seen, bytes.Clone(key))
	}
}

// noteBorrowed comes before any command runs in the draft.
func (d *Draft) noteBorrowed(c command.Command) {
	for op := range c.Ops() {
		if op.Kind == command.KindSet && !op.Flags.Any(command.FlagNX) {
			watched := slices.ContainsFunc(d.watched, func(w command.Op) bool { return bytes.Equal(w.Key, op.Key) })
			d.borrowed.anyIsSet = d.borrowed.anyIsSet || d.hasSeenBorrowed(op.Key) || watched && d.isBorrowed(op.Key)
		}
		if op.ShowsValue() || record.Needs[op.Kind] == record.KindCounter && op.Kind != command.KindAdd && !op.SetsExpiry() {
			d.seeBalance(op.Key)
		}
	}
}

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
	draft    *Draft
	seen     [][]byte
	anyIsSet bool
}

// SetsBorrowedBalance reports that the command has set a balance which it, or its watcher, had seen with a held
// allowance as a debt. That may be a top-up, which would lose what is held, so the command must be aborted.
func (d *Draft) SetsBorrowedBalance() bool { return d.borrowed.anyIsSet }

func (b *borrowedBalances) isBorrowed(key []byte) bool {
	c := b.draft.peek(key)
	return c.Holds.Borrowed && c.Balance.Less(int128.Int{})
}

func (b *borrowedBalances) hasSeen(key []byte) bool {
	return slices.ContainsFunc(b.seen, func(other []byte) bool { return bytes.Equal(other, key) })
}

// see comes before a key's balance is shown.
func (b *borrowedBalances) see(key []byte) {
	if b.isBorrowed(key) && !b.hasSeen(key) {
		b.seen = append(b.seen, bytes.Clone(key))
	}
}

// note comes before any command runs in the draft.
func (b *borrowedBalances) note(c command.Command) {
	for op := range c.Ops() {
		if op.Kind == command.KindSet && !op.Flags.Any(command.FlagNX) {
			watched := slices.ContainsFunc(b.draft.watched, func(w command.Op) bool { return bytes.Equal(w.Key, op.Key) })
			b.anyIsSet = b.anyIsSet || b.hasSeen(op.Key) || watched && b.isBorrowed(op.Key)
		}
		if op.ShowsValue() || record.Needs[op.Kind] == record.KindCounter && op.Kind != command.KindAdd && !op.SetsExpiry() {
			b.see(op.Key)
		}
	}
}

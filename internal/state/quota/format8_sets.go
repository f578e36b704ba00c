package quota

import (
	"bytes"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// What a proposer and a draft do about the SET of format 8, whose meaning they may not change.

// StepBeforeSets returns a command that must go just before this one in its batch, or nil. It only moves
// the times of the keys that are set, as a SET does by itself from format 9. So that makes no strays.
func StepBeforeSets(c *command.Decoded) command.Command {
	var keys [][]byte
	for op := range c.Parts.Ops {
		if op.Kind == command.KindSet {
			keys = append(keys, op.Key)
		}
	}
	if keys == nil || c.Kind() == command.KindCommit { // which takes a step
		return nil
	}
	return command.AppendWatch(nil, keys, func([]byte) bool { return false })
}

const textBorrowedBalance = "the balance that was read shows a held allowance as a debt, which SET would keep; use INCRBY, or try again later"

// setsBorrowedBalance reports a SET that would drop holds of format 8, though the script or the watcher has seen the
// balance without them. It may be a top-up, which would lose what they hold. It also notes what the command sees.
func (d *Draft) setsBorrowedBalance(c command.Command) bool {
	for op := range c.Ops() {
		key := d.peek(op.Key)
		if !key.holds.borrowed || !key.balance.less(Int128{}) {
			continue
		}
		isKey := func(other []byte) bool { return bytes.Equal(other, op.Key) }
		seen := slices.ContainsFunc(d.sawBorrowed, isKey) || slices.ContainsFunc(d.watched, func(w command.Op) bool { return isKey(w.Key) })
		if op.Kind == command.KindSet && seen && !op.Flags.Any(command.FlagNX) {
			return true
		}
		if op.Kind != command.KindSet && !seen {
			d.sawBorrowed = append(d.sawBorrowed, bytes.Clone(op.Key))
		}
	}
	return false
}

package sim

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// setsInCommit returns the command that a proposer has wrapped in a commit of its own making, as it does with SETs in format 8.
// For any other commit it returns nil.
func setsInCommit(commit command.Command) (sets command.Command) {
	r := commit.Body()
	r.Byte()
	head, parts := r.CommitHead(), r.Uvarint()
	if reply, _, _ := head.Reply.Next(); reply.Type == command.TypeArray {
		sets = command.AppendGroup(nil, command.KindMulti, int(parts))
	}
	if sets = append(sets, r.Rest()...); !head.Timeless || !sets.OnlyOverwrites() {
		return nil
	}
	return sets
}

package replies

import (
	"encoding/binary"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// What sessions do for chained commands and withdrawals, which command/chain.go defines.
//
// Both depend on whether some number has run. That is the same on every replica, because they conflict
// with every command of that number, and because only a barrier makes a session forget one.

// HasRunAll reports whether a command's predecessors are known to have run. The sequence must be at its page.
func (k *sequence) HasRunAll(follower uint64, after command.Predecessors) bool {
	return len(after) == 0 || k.hasRunEach(follower, after)
}

func (k *sequence) hasRunEach(follower uint64, after command.Predecessors) bool {
	for len(after) > 0 {
		distance, size := uint64(after[0]), 1
		if distance >= 0x80 {
			distance, size = binary.Uvarint(after)
		}
		number, ran := follower-distance, k.ran|k.page.ran
		if index := number / price.PageNumbers; index != k.page.Index {
			ran = k.ranIn(index)
		}
		if after = after[size:]; number <= k.session.Floor || ran&BitOf(number) == 0 {
			return false
		}
	}
	return true
}

// Withdrawn is the fingerprint of a withdrawal's outcome. Like a former one, it answers for any command of its number.
const Withdrawn = record.FormerBit

// OutcomeOf returns the reply of the command that has run under a number, or nil. If a faulty
// client has run several, it goes by their fingerprints, since a page that was loaded has them in any order.
func (p *Page) OutcomeOf(number uint64) command.Reply {
	var least entry.Outcome
	for o := range p.Outcomes {
		if o.Number == number && (least.Reply == nil || o.Fingerprint < least.Fingerprint) && entry.HasRun(o.Verified().Reply) {
			least = o.Verified()
		}
	}
	return least.Reply
}

package replies

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// What sessions do for chained commands and withdrawals, which command/chain.go defines.
//
// Both depend on whether some number has run. That is the same on every replica, because they conflict
// with every command of that number, and because only a barrier makes a session forget one.

// HasRunAll reports whether a command's predecessors are known to have run.
func (k *sequence) HasRunAll(follower uint64, after command.Predecessors) bool {
	for distance := range after.Distances {
		if number := follower - distance; number <= k.session.Floor || !k.hasRun(number) {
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
		if o.Number == number && (least.Reply == nil || o.Fingerprint < least.Fingerprint) && o.Verified().HasRun() {
			least = o.Verified()
		}
	}
	return least.Reply
}

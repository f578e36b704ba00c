package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// What sessions do for chained commands and withdrawals, which command/chain.go defines.
//
// Both depend on whether some number has run. That is the same on every replica, because they conflict
// with every command of that number, and because only a barrier makes a session forget one.

// hasRunAll reports whether a command's predecessors are known to have run.
func (k *streak) hasRunAll(follower uint64, after command.Predecessors) bool {
	for distance := range after.Distances {
		if number := follower - distance; number <= k.session.floor || !k.hasRun(number) {
			return false
		}
	}
	return true
}

// identityUnder spares a chained command the hash, which is a fifth of a session's work on a long one. If a faulty
// client gives one number to two of them, they conflict, and the second gets the first one's reply on every replica.
func (m *keyspace) identityUnder(n *command.Numbering, body command.Command) uint64 {
	if n.Chained {
		return 0
	}
	return m.identity(body)
}

// withdrawn is the fingerprint of a withdrawal's outcome. Like a former one, it answers for any command of its number.
const withdrawn = formerBit

// outcomeOf returns the reply of the command that has run under a number, or nil. If a faulty
// client has run several, it goes by their fingerprints, since a page that was loaded has them in any order.
func (p *page) outcomeOf(number uint64) command.Reply {
	var least outcome
	for o := range p.outcomes {
		if o.number == number && (least.reply == nil || o.fingerprint < least.fingerprint) && o.verified().hasRun() {
			least = o.verified()
		}
	}
	return least.reply
}

// hasRun is false for a command that was withdrawn, or held up for too long.
func (o outcome) hasRun() bool { return o.reply.Code().IsOutcome() }

func (m *Machine) withdraw(s *session, number uint64) {
	p := m.sessions.pageFor(s, number)
	if reply := p.outcomeOf(number); reply != nil {
		m.out = append(m.out, reply...)
		return
	}
	if m.out = append(m.out, command.Withdrawn...); p.find(number, withdrawn) == nil {
		m.sessions.streak.add(outcome{number, withdrawn, m.out})
	}
}

// admitChained is admit for a chained command or a withdrawal.
func (a *Admission) admitChained(c *command.Decoded, reserved bool) Decision {
	if a.summary.Format < format.Eight {
		return Decision{Refusal: command.ChainBroken}
	}
	d := a.admit(c, reserved)
	if d.Refusal.NeedsRunner() {
		d.Refusal = command.ChainBroken
	}
	return d
}

// admitOutcomeAlone is for a chained command that adds to nothing but its session.
func (a *Admission) admitOutcomeAlone(c command.Command, n *command.Numbering, inner command.Parts) Decision {
	before := a.sessions
	if instead, admitted := a.admitNumber(n, inner); !admitted {
		return instead
	}
	growth := a.sessions.minus(before)
	return Decision{Propose: c, GrowthBytes: int(max(growth.MemoryBytes, growth.SnapshotBytes))}
}

package paxos

import "github.com/tallyhouse/tallyhouse/internal/base/format"

// In format 7 a command always runs at its stamp, and neither votes nor extensions carry a time. A coordinator
// therefore needs no votes that could not be clean, and acceptors abstain while no fast quorum is in reach.

// judgesStamps reports whether the rules of time.go are in force.
func (b *base) judgesStamps() bool { return b.format >= format.Eight }

// watchFastQuorum abstains while this replica is one of a majority that is too small to choose anything fast.
func (n *Node) watchFastQuorum() {
	if !n.base.judgesStamps() && n.self.Member() && n.health.HasMajority() && 1+n.peers.voters(anyStatus).Heads() < n.cfg.quorum().fast {
		n.acceptor.abstain()
	}
}

// abstain gives up the fast ballot until the next barrier. That is always safe. It is worth doing
// while no fast quorum is in reach, because the coordinator then need not wait for votes.
func (a *acceptor) abstain() { a.abstainsBefore = a.base.length + 1 }

func (a *acceptor) abstaining() bool { return a.base.eraStart < a.abstainsBefore }

// Format returns the one in force.
func (n *Node) Format() format.Number { return n.base.format }

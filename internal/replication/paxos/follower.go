package paxos

import (
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
)

// A Node that is given nothing but excerpts of history never takes an incarnation, and so only learns. That
// is a follower's. It has no Join by which to know its history, so it goes by the terms alone (witness.go).

// WitnessFor returns what a follower whose base has some length needs to compare its history with this one.
func (n *Node) WitnessFor(base uint64) Witness {
	return Witness{Base: n.base.length, terms: n.base.terms.from(base)}
}

// SharesHistory reports whether a follower may believe the sender of a WitnessFor.
func (n *Node) SharesHistory(s Witness) bool { return !n.differsInTerms(s) }

// CanCompare reports whether SharesHistory would show a fork. It would not if the sender may have forgotten a cold start within this base.
func (n *Node) CanCompare(s Witness) bool {
	if !n.forgetsBase(s) {
		return true
	}
	if n.base.format < format.Nine { // in which none was noted
		return false
	}
	later := 0
	for _, t := range s.terms {
		if t.coldStart && t.first > n.base.length {
			later++
		}
	}
	return later < keptColdStarts
}

// StopAsTooOld is for a follower that cannot compare its history with that of most voters.
func (n *Node) StopAsTooOld() {
	if n.err == nil {
		n.err = ErrAwayTooLong
	}
}

// ErrAwayTooLong ends such a follower.
var ErrAwayTooLong = fmt.Errorf("%w, or may: this follower has been away for too many elections and restarts to compare its own with the voters'", ErrForked)

// StopAsForked is for a process that cannot believe most of the newest voters. Its copy may be the only one with some acknowledged commands.
func (n *Node) StopAsForked(role string) {
	if n.err == nil {
		n.cfg.Trace.Print("met a fork")
		n.err = fmt.Errorf("%w: this %s's has parted from that of most voters", ErrForked, role)
	}
}

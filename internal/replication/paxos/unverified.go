package paxos

import (
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
)

// Under a strict start, a replica that votes from its disk is unverified until its Join
// (rejoin.Replica.Unverified), and says so in every frame. Every quorum is a rejoin.Headcount, so
// that it is still a quorum if some such disks turn out to have been rolled back.

// Verify says, straight after Start, that the disk is known not to have been rolled back.
func (m *membership) Verify() {
	m.self.Verify()
	m.log.durable.unverified = false
}

// Proven is all that may outlast this epoch or this start. See [rejoin.Replica.Proven].
func (m *membership) Proven() bool { return m.self.Proven() }

// Doubt takes Verify back.
func (m *membership) Doubt() { m.self.Doubt() }

// Distrust says, straight after Start, that it is known to have been.
func (m *membership) Distrust() { m.self.Distrust() }

// NoteLost takes a peer's own word on whether its disk is empty, damaged or old.
func (m *membership) NoteLost(id int, lost bool) { m.self.NoteLost(id, lost) }

// AwaitsMore reports that this replica is unverified, and has too few others around it to make up for that.
func (m *membership) AwaitsMore() bool {
	return m.self.Standing() != rejoin.Untrusted && m.self.Unverified() && !m.health.majorityWith(anyStatus)
}

// LostDisks returns the peers that have said that their disks are empty, damaged or old.
func (m *membership) LostDisks() rejoin.Set { return m.self.Lost() }

package paxos

import (
	"slices"
	"time"
)

// vigil is the watch on the coordinator.
//
// A peer is taken for dead only after an ElectionTimeout, because much follows
// from that. But an election costs two round trips and stops no fast vote, while
// a coordinator's silence holds up every conflicting command. So a coordinator
// is given up as soon as its silence is evidence: commands are waiting for it,
// this replica has been listening, and coordinators are seldom so quiet.
type vigil struct {
	// listened is a clock that leaves out this replica's own stalls, after which
	// the peers' frames are still on their way in.
	listened, tickedAt time.Duration
	// idleAt, by that clock, is when no command was last waiting.
	idleAt time.Duration
	// usual is the longest recent silence from which a coordinator came back.
	usual time.Duration
}

func (n *Node) listen() {
	v := &n.vigil
	v.listened += min(n.now-v.tickedAt, n.cfg.Heartbeat/3)
	v.tickedAt = n.now
	if !slices.ContainsFunc(n.lanes, func(l *lane) bool { return len(l.slots) > 0 }) {
		v.idleAt = v.listened
	}
}

// endSilence learns from a silence that is over, unless it was a real outage.
func (n *Node) endSilence(p *peer) {
	v := &n.vigil
	if quiet := v.listened - p.quietFrom; p.status.leads.ballot.round > 0 && quiet < n.cfg.ElectionTimeout {
		v.usual = max(v.usual, quiet)
	}
	p.quietFrom = v.listened
}

// silent reports that a peer has been quiet for too long to coordinate.
func (n *Node) silent(id int) bool {
	v := &n.vigil
	return v.listened-max(n.peers[id].quietFrom, v.idleAt) >= max(n.cfg.LeastSilence, v.usual*3/2)
}

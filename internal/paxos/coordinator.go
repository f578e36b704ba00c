package paxos

import (
	"slices"
	"time"
)

// maxPipeline limits the extensions that are proposed and not yet chosen.
const maxPipeline = 256

// leadership is a coordinator's state. Its history is the base followed by its
// own offer, and the lanes' and slots' placed fields say what is in it.
type leadership struct {
	ballot ballot
	length uint64
	// lastOrigin is the origin of the history's last extension.
	lastOrigin ballot
	// joined holds the incarnations whose Joins are placed.
	joined incarnations
	// eraStart is the index of a barrier that no placed Join comes after.
	eraStart   uint64
	extendedAt time.Duration
}

// takeLead starts coordinating from the history that phase 1 adopted.
func (n *Node) takeLead(b ballot, tail []*extension) {
	n.campaign = nil
	n.elections++
	n.lead = &leadership{ballot: b, length: n.base, lastOrigin: n.baseOrigin, joined: n.joined, eraStart: n.eraStart}
	for _, l := range n.lanes {
		l.placed = l.settled
		for _, s := range l.slots {
			s.placed = s.settled
		}
	}
	for _, e := range tail {
		n.place(e)
	}
	// An empty extension of its own gives every acceptor something to accept
	// in this ballot, however much of the tail it has already applied.
	opening := n.nextExtension(nil)
	n.place(opening)
	n.publish(&extend{b, opening.index, append(slices.Clone(tail), opening)})
	n.following = n.cfg.ID
	n.announce()
}

// coordinate extends the history with whatever the votes now allow.
func (n *Node) coordinate() {
	lead := n.lead
	if lead == nil || lead.length >= n.base+maxPipeline || n.now < lead.extendedAt+n.cfg.ExtensionPace {
		return
	}
	parts := n.provedSafe()
	if parts == nil {
		return
	}
	lead.extendedAt = n.now
	e := n.nextExtension(parts)
	n.place(e)
	n.publish(&extend{lead.ballot, n.offer.whole, []*extension{e}})
}

func (n *Node) publish(m *extend) {
	n.broadcast(m)
	n.hearExtend(m)
}

func (n *Node) nextExtension(parts []part) *extension {
	return &extension{index: n.lead.length + 1, origin: n.lead.ballot, previous: n.lead.lastOrigin, parts: parts}
}

// provedSafe is Lamport's rule for what a coordinator may propose, as
// arithmetic on bits. It returns nil if no lane can advance.
func (n *Node) provedSafe() []part {
	voters := n.countedVoters(make([]int, 0, MaxReplicas))
	if len(voters) < n.quorum.rest {
		return nil
	}
	open := func(l *lane) bool { return l.id.Incarnation >= n.lead.joined[l.id.Replica] }
	if !slices.ContainsFunc(n.lanes, func(l *lane) bool { return open(l) && n.votedThrough(l, voters) > l.placed }) {
		return nil
	}
	var parts []part
	for _, l := range n.lanes {
		if !open(l) {
			continue
		}
		p := part{l.id, max(l.placed, n.votedThrough(l, voters)), n.maybeChosen(l, voters)}
		if p.last() > l.placed {
			parts = append(parts, p)
		}
	}
	return parts
}

// countedVoters lists the replicas whose streams may be relied on.
func (n *Node) countedVoters(voters []int) []int {
	for id := range n.peers {
		v := &n.peers[id].view
		// Once a Join is placed, its replica will vote from an empty window,
		// and what it said before no longer binds it.
		superseded := v.id.less(streamID{n.lead.joined[id], true})
		if !superseded && v.skippedAt <= n.lead.length {
			voters = append(voters, id)
		}
	}
	return voters
}

// votedThrough returns how far enough replicas have voted for the lane to be placed.
func (n *Node) votedThrough(l *lane, voters []int) uint64 {
	positions := make([]claim, 0, MaxReplicas)
	for _, id := range voters {
		positions = append(positions, claim{l.voted[id], n.peers[id].view.doubted})
	}
	return reachedBy(n.quorum.rest, positions)
}

// maybeChosen picks the lane's unplaced commands that may have been chosen
// fast. Two clean votes may be all that we hear of a fast quorum of four, so
// these go before anything that could conflict with them.
func (n *Node) maybeChosen(l *lane, voters []int) (first []pick) {
	var heard uint64
	for _, id := range voters {
		heard = max(heard, l.voted[id])
	}
	for position := max(l.placed, l.settled) + 1; position <= heard; position++ {
		s := l.slot(position)
		var clean counter
		for _, id := range voters {
			if !n.outdated(id, &s.votes[id]) {
				clean.add(s.votes[id].clean)
			}
		}
		if commands := clean[n.quorum.first].without(s.placed); !commands.empty() {
			first = append(first, pick{position, commands})
		}
	}
	return first
}

// place adds an extension to the coordinator's history.
func (n *Node) place(e *extension) {
	for _, p := range e.parts {
		l := n.lane(p.lane)
		l.placed = max(l.placed, p.through)
		for _, f := range p.first {
			s := l.slot(f.position)
			s.placed = s.placed.or(f.commands)
		}
	}
	before := n.lead.joined
	if e.noteJoins(&n.lead.joined); n.lead.joined != before {
		n.lead.eraStart = e.index
	}
	n.lead.length, n.lead.lastOrigin = e.index, e.origin
}

// serveOffer sends the unchosen extensions again, to a replica that lost some.
func (n *Node) serveOffer(to int, m *fetchOffer) {
	if n.lead == nil {
		return
	}
	var run []*extension
	for i := max(m.from, n.base+1); n.offer.extensions[i] != nil; i++ {
		run = append(run, n.offer.extensions[i])
	}
	n.send(to, &extend{n.offer.ballot, n.offer.whole, run})
}

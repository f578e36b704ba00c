package replica

import (
	"math"
	"time"
)

const (
	// A queue stands if it is this long, this old, and from this many ports.
	// That is more than three bulk loaders keep, and they must not be refused.
	standingBytes, standingWait, standingPorts = 1 * mib, 100 * time.Millisecond, 4
	// With little memory it stands in the sockets instead, of this many ports.
	starvedPorts = 8
	// A storm begins when a queue has stood for a spell. It ends after a spell with
	// under one refusal for each fewRefusals answers, since every hiccup makes a few.
	stormSpell, fewRefusals = 250 * time.Millisecond, 8
	// In a storm a command may wait this long, and this many are allowed in flight.
	stormPatience, stormUnlanded = 10 * time.Millisecond, 4096
)

// storm tells a queue that will drain from one that will not, for clients that
// come straight to a replica. Edges do that for themselves.
//
// Left alone, such a queue grows older than its callers' patience. Every answer
// then goes to a caller that has given up and asked again, and those retries keep
// the queue full long after the burst.
type storm struct {
	on bool
	// The queue was seen to stand at these times, and often in between. It need
	// not stand at every look, since a busy cluster answers in clumps.
	stoodFrom, stoodAt time.Duration
	// The latest spell of a storm began at this time, with these totals.
	spellAt        time.Duration
	shed, answered uint64
	// starved counts the ports that have been Starved since countedFrom.
	starved     int
	countedFrom time.Duration
}

// Starved says that a port's front end leaves commands in the socket, for lack
// of memory to keep them in.
func (n *Node) Starved(p *Port) {
	s := &n.storm
	if n.now-s.countedFrom > stormSpell {
		s.starved, s.countedFrom = 0, n.now
	}
	if p.countedFrom != s.countedFrom {
		p.countedFrom = s.countedFrom
		s.starved++
	}
}

// watchQueue begins and ends a storm, and during one refuses what has waited.
func (n *Node) watchQueue() {
	s := &n.storm
	switch {
	case s.on && n.now-s.spellAt >= stormSpell:
		n.beginSpell((n.Totals.shed-s.shed)*fewRefusals > n.Totals.answered()-s.answered)
	case s.on || !n.queueStands():
	case n.now-s.stoodAt > stormSpell:
		s.stoodFrom, s.stoodAt = n.now, n.now
	case n.now-s.stoodFrom < stormSpell:
		s.stoodAt = n.now
	default:
		n.Log.Warn("overloaded: refusing commands that cannot be proposed at once")
		n.beginSpell(true)
	}
	if s.on {
		n.shedIf(replyOverloaded, func(a arrival) bool { return a.direct && n.now-a.at > stormPatience })
	}
}

func (n *Node) beginSpell(on bool) {
	n.storm = storm{on: on, spellAt: n.now, shed: n.Totals.shed, answered: n.Totals.answered()}
}

// queueStands is false while nothing is being proposed: a queue behind an
// election or a stalled disk drains quickly afterwards, and is worth waiting in.
func (n *Node) queueStands() bool {
	switch s := &n.storm; {
	case n.now-n.proposedAt > standingWait:
		return false
	case s.starved >= starvedPorts && n.now-s.countedFrom <= stormSpell:
		return true
	case n.queuedBytes < standingBytes:
		return false
	}
	old := 0
	for _, p := range n.waiting {
		if a := p.arrivals[0]; a.direct && n.now-a.at >= standingWait {
			old++
		}
	}
	return old >= standingPorts
}

// unlimited is the Allowance outside a storm.
const unlimited = math.MaxInt32

// Allowance is how many more commands are worth submitting. A front end may refuse
// the rest itself, which costs far less, and tell TurnedAway.
func (n *Node) Allowance() int64 {
	if !n.storm.on {
		return unlimited
	}
	return int64(stormUnlanded - n.unlanded)
}

// TurnedAway counts commands that front ends have refused as beyond the Allowance.
func (n *Node) TurnedAway(commands uint64) { n.Totals.shed += commands }

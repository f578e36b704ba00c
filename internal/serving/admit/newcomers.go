package admit

import (
	"maps"
	"sync"
	"time"
)

const (
	// newFor is how long a connection's backlog may be what it kept while it had no connection.
	newFor = 3 * time.Second
	// A scout goes first for scoutFor. Meanwhile the other newcomers' commands count for yieldCost more in their turns.
	scoutFor, yieldCost = 800 * time.Millisecond, 63
	// A newcomer's pace is known after so many inputs, over so long. They must be under paceBytes,
	// which is half of what redis-cli sends of a file at a time.
	paceInputs, paceFor, paceBytes = 4, 100 * time.Millisecond, 8 << 10
	// Its backlog has been worked off when it is under this part of its longest. A loader that
	// keeps a fixed number unanswered never gets there.
	workedOff = 4
	// headStart is how many times more it must have sent than its pace explains.
	headStart = 2
)

// Newcomers tells gateways from loaders among the connections that are deep from their beginning.
// Its zero value is ready, and it is safe for concurrent use.
//
// Gateways that reconnect begin with all that they have kept, as loaders do with their files. They differ
// only at the end of that: a loader stops, and a gateway goes on at its callers' pace. If all of them take
// turns, the retries see to it that none gets there. So one of a user's newcomers, the scout, goes
// first. If it proves a gateway, so are those that came with it.
type Newcomers struct {
	mu     sync.Mutex
	byUser map[string]cohort
}

type cohort struct {
	scoutUntil time.Duration
	// followed means that others have yielded to the scout. A lone connection is never judged.
	followed bool
	// Newcomers that began before gatewaysUntil are gateways.
	gatewaysUntil time.Duration
}

// Judge follows each read of a connection that names no deadline, and has not declared its patience.
func (n *Newcomers) Judge(now time.Duration, user string, f *Inflow) {
	o := &f.opening
	if o.yields = 0; !f.deep || now-o.since > newFor {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	c := n.cohortOf(now, user)
	switch {
	case c.followed && o.provesGateway():
		c.gatewaysUntil = now + overloadLasts
		f.takeForGateway(now)
	case o.since < c.gatewaysUntil:
		f.takeForGateway(now)
	case o.scouted:
	case now >= c.scoutUntil:
		c.scoutUntil, c.followed, o.scouted = now+scoutFor, false, true
	default:
		c.followed, o.yields = true, c.scoutUntil-now
	}
	n.byUser[user] = c
}

func (n *Newcomers) cohortOf(now time.Duration, user string) cohort {
	c, known := n.byUser[user]
	if n.byUser == nil {
		n.byUser = map[string]cohort{}
	} else if !known {
		maps.DeleteFunc(n.byUser, func(_ string, c cohort) bool { return now > max(c.scoutUntil, c.gatewaysUntil)+newFor })
	}
	return c
}

// opening is what a connection has done since its first byte.
type opening struct {
	since              time.Duration
	commands, mostOwed int
	// pace is of the inputs that have come in a row since its backlog was worked off.
	pace struct {
		inputs, commands int
		from, to         time.Duration
	}
	scouted bool
	// yields is how much longer another was the scout, at the latest read.
	yields time.Duration
}

// learn takes a whole input, whose last byte arrived at some time.
func (o *opening) learn(in *input, last time.Duration) {
	p, backlog := &o.pace, in.owed+in.commands
	o.commands, o.mostOwed = o.commands+in.commands, max(o.mostOwed, in.owed)
	if p.to = last; backlog > o.mostOwed/workedOff {
		p.inputs, p.commands, p.from = 0, 0, last
		return
	}
	if p.commands += in.commands; in.bytes < paceBytes {
		p.inputs++
	}
}

// provesGateway spares a loader that a slow program feeds. That has a pace too, but has sent no more than it explains.
func (o *opening) provesGateway() bool {
	p := &o.pace
	if p.inputs < paceInputs || p.to-p.from < paceFor {
		return false
	}
	explained := float64(p.commands) / (p.to - p.from).Seconds() * (p.to - o.since).Seconds()
	return float64(o.commands) > headStart*explained
}

// Yields reports that another connection is the scout. The front end then keeps no more than DeepPipeline
// of this one's commands unanswered, since reading is much of the work.
func (f *Inflow) Yields() bool { return f.opening.yields > 0 }

// takeForGateway makes the connection a gateway that is far behind.
func (f *Inflow) takeForGateway(now time.Duration) {
	f.deep, f.opening = false, opening{since: -newFor}
	f.pacing = pacing{evidence: mostEvidence, promptFor: keptUpWith, retriesUntil: now + overloadLasts, burst: burst{bytes: 1, gradual: true}}
}

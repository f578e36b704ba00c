package main

import "slices"

// Clean votes that put a command first, and votes that let it be placed at all.
const (
	firstQuorum = 2
	restQuorum  = 3
)

// overlapping is package paxos's rules, for single commands and no failures.
type overlapping struct {
	*world
	log *sequence
	// cleanNeeded is the fast quorum. A test lowers it, to see the oracle object.
	cleanNeeded int

	windows [replicas]map[uint64][]*command // by key
	tallies map[*command]*tally
	// first holds the unplaced commands that may have been chosen fast.
	first []*command
}

type tally struct {
	// What the coordinator has heard, synced or not.
	votes, clean int
	placed       bool
	// What each replica has heard and done as a learner.
	durableClean [replicas]int
	settled      [replicas]bool
}

func newOverlapping(w *world) protocol {
	p := &overlapping{world: w, cleanNeeded: fastQuorum, tallies: map[*command]*tally{}}
	p.log = &sequence{world: w, settle: p.settle}
	for r := range p.windows {
		p.windows[r] = map[uint64][]*command{}
	}
	return p
}

func (p *overlapping) propose(c *command) {
	p.tallies[c] = &tally{}
	p.broadcast(c.proposer, func(acceptor int) { p.vote(acceptor, c) })
}

func (p *overlapping) vote(acceptor int, c *command) {
	if p.tallies[c].settled[acceptor] {
		return
	}
	window := p.windows[acceptor][c.key]
	clean := !slices.ContainsFunc(window, func(other *command) bool { return conflict(c, other) })
	p.windows[acceptor][c.key] = append(window, c)
	p.send(acceptor, coordinator, func() { p.coordinate(c, clean) })
	if base := p.log.base[acceptor]; clean {
		p.sync(acceptor, func() {
			p.broadcast(acceptor, func(learner int) { p.countClean(learner, c, base) })
		})
	}
}

// countClean counts a durable clean vote once the learner has reached its base.
func (p *overlapping) countClean(learner int, c *command, base int) {
	if p.log.base[learner] < base {
		e := p.log.extensions[base-1]
		e.waiting[learner] = append(e.waiting[learner], func() { p.countClean(learner, c, base) })
		return
	}
	t := p.tallies[c]
	if t.durableClean[learner]++; t.durableClean[learner] == p.cleanNeeded {
		p.learn(learner, c, true)
	}
}

func (p *overlapping) coordinate(c *command, clean bool) {
	t := p.tallies[c]
	if t.placed {
		return
	}
	t.votes++
	if clean {
		if t.clean++; t.clean == firstQuorum {
			p.first = append(p.first, c)
		}
	}
	if t.votes < restQuorum {
		return
	}
	commands := p.first
	if t.clean < firstQuorum {
		commands = append(commands, c)
	}
	for _, c := range commands {
		p.tallies[c].placed = true
	}
	p.first = nil
	p.log.extend(commands)
}

func (p *overlapping) settle(replica int, c *command) {
	p.learn(replica, c, false)
	p.tallies[c].settled[replica] = true
	window := p.windows[replica]
	window[c.key] = slices.DeleteFunc(window[c.key], func(other *command) bool { return other == c })
}

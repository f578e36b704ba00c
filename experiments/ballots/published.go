package main

import (
	"maps"
	"slices"
)

// published is Generalized Paxos with fast ballots only. Acceptors append
// commands as they arrive, and learners learn what a fast quorum's votes have
// in common. The coordinator is as sparing as it can be: it starts a new ballot
// only when no fast quorum can agree any more, not at the first disagreement.
type published struct {
	*world
	acceptors [replicas]acceptor
	// heard is each learner's copy of each acceptor's vote.
	heard [replicas][replicas]vote

	// The coordinator's ballot, and phase 1 replies while it is recovering.
	ballot   int
	promises []value
	// retired commands are learned everywhere and start every acceptor's vote.
	// Leaving them out of every history changes no outcome.
	retired map[*command]bool
}

// value is a whole history, by key.
type value map[uint64][]*command

type vote struct {
	ballot int
	value  value
}

type acceptor struct {
	vote
	promised int
	// held are the commands that arrived between a promise and the next phase 2a.
	held []*command
}

func newPublished(w *world) protocol {
	p := &published{world: w, retired: map[*command]bool{}}
	for a := range replicas {
		p.acceptors[a].value = value{}
		for learner := range replicas {
			p.heard[learner][a].value = value{}
		}
	}
	return p
}

func (p *published) propose(c *command) {
	p.broadcast(c.proposer, func(a int) { p.accept(a, c) })
}

func (p *published) accept(id int, c *command) {
	a := &p.acceptors[id]
	switch {
	case a.promised > a.ballot:
		a.held = append(a.held, c)
	case !p.retired[c] && !slices.Contains(a.value[c.key], c):
		a.value[c.key] = append(a.value[c.key], c)
		p.tell(id, vote{a.ballot, value{c.key: {c}}})
	}
}

// tell is phase 2b. It carries only what the acceptor has added to its vote.
func (p *published) tell(from int, added vote) {
	p.sync(from, func() {
		p.broadcast(from, func(learner int) {
			v := &p.heard[learner][from]
			if v.ballot != added.ballot {
				*v = vote{added.ballot, value{}}
			}
			for _, key := range slices.Sorted(maps.Keys(added.value)) {
				v.value[key] = append(v.value[key], added.value[key]...)
				p.review(learner, v.ballot, key)
			}
		})
	})
}

// review learns what a ballot's votes on one key now allow.
func (p *published) review(learner, ballot int, key uint64) {
	var votes []history
	for _, v := range p.heard[learner] {
		if v.ballot == ballot {
			votes = append(votes, p.history(v.value, key))
		}
	}
	for _, quorum := range subsets(votes, fastQuorum) {
		for _, c := range glb(quorum).Commands() {
			p.learn(learner, c, true)
		}
	}
	if learner == coordinator && ballot == p.ballot && collided(votes) {
		p.recover()
	}
	p.retire(key)
}

// collided reports whether every fast quorum holds two incompatible votes.
// Acceptors not yet heard are taken to agree with anything.
func collided(votes []history) bool {
	for len(votes) < replicas {
		votes = append(votes, historyOf(nil))
	}
	return !slices.ContainsFunc(subsets(votes, fastQuorum), func(quorum []history) bool {
		_, ok := lub(quorum)
		return ok
	})
}

// recover is phase 1. Voting stops, on every key, until phase 2a arrives.
func (p *published) recover() {
	p.result.recoveries++
	p.ballot++
	p.promises = nil
	ballot := p.ballot
	p.broadcast(coordinator, func(id int) {
		p.acceptors[id].promised = ballot
		reply := p.clone(p.acceptors[id].value)
		p.sync(id, func() {
			p.send(id, coordinator, func() {
				if ballot != p.ballot {
					return
				}
				if p.promises = append(p.promises, reply); len(p.promises) == majority {
					p.startBallot(p.provedSafe())
				}
			})
		})
	})
}

// provedSafe starts from all that may have been chosen: what any two of the
// three replies have in common. It then orders every other command it knows of.
// Links are in order, so all the replies are votes in the previous ballot.
func (p *published) provedSafe() value {
	known := value{}
	for _, reply := range p.promises {
		for key, commands := range reply {
			known[key] = append(known[key], commands...)
		}
	}
	for _, c := range p.acceptors[coordinator].held {
		known[c.key] = append(known[c.key], c)
	}
	for key, commands := range known {
		var votes, maybeChosen []history
		for _, reply := range p.promises {
			votes = append(votes, p.history(reply, key))
		}
		for _, pair := range subsets(votes, majority+fastQuorum-replicas) {
			maybeChosen = append(maybeChosen, glb(pair))
		}
		safe, ok := lub(maybeChosen)
		if !ok {
			panic("histories that may have been chosen are incompatible")
		}
		known[key] = safe.Append(commands...).Commands()
	}
	return known
}

// startBallot is phase 2a. Acceptors then append what they had and it lacks.
func (p *published) startBallot(start value) {
	ballot := p.ballot
	p.broadcast(coordinator, func(id int) {
		a := &p.acceptors[id]
		old, held := a.value, a.held
		a.vote, a.held = vote{ballot, p.clone(start)}, nil
		p.tell(id, vote{ballot, start})
		for _, key := range slices.Sorted(maps.Keys(old)) {
			for _, c := range old[key] {
				p.accept(id, c)
			}
		}
		for _, c := range held {
			p.accept(id, c)
		}
	})
}

func (p *published) retire(key uint64) {
	var votes []history
	for a := range p.acceptors {
		if p.acceptors[a].ballot != p.ballot {
			return
		}
		votes = append(votes, p.history(p.acceptors[a].value, key))
	}
	common := glb(votes).Commands()
	for i, c := range common {
		follows := func(earlier *command) bool { return !p.retired[earlier] && conflict(earlier, c) }
		if !slices.Contains(c.learnedBy[:], false) && !slices.ContainsFunc(common[:i], follows) {
			p.retired[c] = true
		}
	}
}

// history returns one key of a value, and drops its retired commands for good.
func (p *published) history(v value, key uint64) history {
	v[key] = slices.DeleteFunc(v[key], func(c *command) bool { return p.retired[c] })
	if len(v[key]) == 0 {
		delete(v, key)
	}
	return historyOf(v[key])
}

func (p *published) clone(v value) value {
	clone := value{}
	for key := range v {
		if h := p.history(v, key); h.Len() > 0 {
			clone[key] = h.Commands()
		}
	}
	return clone
}

func glb(histories []history) history {
	bound := histories[0]
	for _, h := range histories[1:] {
		bound = bound.GLB(h)
	}
	return bound
}

func lub(histories []history) (bound history, ok bool) {
	bound, ok = histories[0], true
	for i := 1; ok && i < len(histories); i++ {
		bound, ok = bound.LUB(histories[i])
	}
	return bound, ok
}

func subsets(of []history, size int) (all [][]history) {
	if size == 0 {
		return [][]history{nil}
	}
	for i := range len(of) - size + 1 {
		for _, rest := range subsets(of[i+1:], size-1) {
			all = append(all, append(rest, of[i]))
		}
	}
	return all
}

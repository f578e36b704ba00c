package main

// classic is classic ballots at their best: the coordinator orders commands as
// they reach it, and acceptors tell every learner. That is three message delays.
type classic struct {
	*world
	log *sequence
}

func newClassic(w *world) protocol {
	return &classic{w, &sequence{world: w, settle: func(r int, c *command) { w.learn(r, c, false) }}}
}

func (p *classic) propose(c *command) {
	p.send(c.proposer, coordinator, func() { p.log.extend([]*command{c}) })
}

// sequence is phase 2 of one long classic ballot.
type sequence struct {
	*world
	settle     func(replica int, c *command)
	extensions []*extension
	base       [replicas]int
}

type extension struct {
	commands []*command
	accepts  [replicas]int // as heard by each learner
	// waiting is what each learner will do once this is in its base.
	waiting [replicas][]func()
}

func (s *sequence) extend(commands []*command) {
	e := &extension{commands: commands}
	s.extensions = append(s.extensions, e)
	s.broadcast(coordinator, func(acceptor int) {
		s.sync(acceptor, func() {
			s.broadcast(acceptor, func(learner int) {
				e.accepts[learner]++
				s.advance(learner)
			})
		})
	})
}

func (s *sequence) advance(learner int) {
	for _, e := range s.extensions[s.base[learner]:] {
		if e.accepts[learner] < majority {
			return
		}
		for _, c := range e.commands {
			s.settle(learner, c)
		}
		s.base[learner]++
		for _, do := range e.waiting[learner] {
			do()
		}
	}
}

package main

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/paxos/cstruct"
)

// setting is one cell of a table.
type setting struct {
	perSecond float64
	commands  int
	keys      uint64
	// writeShare of the commands conflict with all others on their key. The
	// rest are blind adds, which commute with each other.
	writeShare float64
	// delay is the least one-way delay between replicas.
	delay time.Duration
}

type result struct {
	latencies        []time.Duration
	fast, recoveries int
	offered          time.Duration
}

type command struct {
	key       uint64
	write     bool
	proposer  int
	proposed  time.Duration
	learnedBy [replicas]bool
}

func conflict(a, b *command) bool { return a.key == b.key && (a.write || b.write) }

// history holds the commands of one key. Different keys commute, so a whole
// history is one of these for each key, which keeps the quadratic oracle quick.
type history = cstruct.History[*command]

func historyOf(commands []*command) history { return cstruct.New(conflict, commands...) }

// protocol is given each command at its proposer, and calls world.learn.
type protocol interface{ propose(*command) }

// simulate offers Poisson traffic to random replicas, and waits for all of it.
// One seed gives every protocol the same traffic.
func simulate(s setting, seed uint64, start func(*world) protocol) (result, error) {
	w := &world{setting: s, random: rand.New(rand.NewPCG(seed, 1))}
	for r := range w.learned {
		w.learned[r] = map[uint64][]*command{}
	}
	p := start(w)
	traffic := rand.New(rand.NewPCG(seed, 2))
	keys := rand.NewZipf(traffic, 1.01, 10, s.keys-1) // of a million, the hottest gets about 1%
	for range s.commands {
		w.result.offered += time.Duration(traffic.ExpFloat64() / s.perSecond * float64(time.Second))
		c := &command{
			key: keys.Uint64(), write: traffic.Float64() < s.writeShare,
			proposer: traffic.IntN(replicas), proposed: w.result.offered,
		}
		w.at(c.proposed, func() { p.propose(c) })
	}
	w.run()
	return w.result, w.checkAgreement()
}

// learn appends a command to a replica's history, unless it is there already.
func (w *world) learn(replica int, c *command, fast bool) {
	if c.learnedBy[replica] {
		return
	}
	c.learnedBy[replica] = true
	w.learned[replica][c.key] = append(w.learned[replica][c.key], c)
	if replica == c.proposer {
		w.result.latencies = append(w.result.latencies, w.now-c.proposed)
		if fast {
			w.result.fast++
		}
	}
}

func (w *world) checkAgreement() error {
	for r, learned := range w.learned {
		count := 0
		for key, commands := range learned {
			count += len(commands)
			if !historyOf(commands).Equal(historyOf(w.learned[0][key])) {
				return fmt.Errorf("replicas 0 and %d disagree on key %d", r, key)
			}
		}
		if count != w.commands {
			return fmt.Errorf("replica %d learned %d of %d commands", r, count, w.commands)
		}
	}
	return nil
}

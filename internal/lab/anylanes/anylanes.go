// Package anylanes gives the machines of tests a random number of lanes, and runs those in a random order. A seed decides it all.
package anylanes

import (
	"math/rand/v2"

	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
)

// Crew is a capacity.Crew of the caller alone, to which no job is too small.
type Crew struct {
	rand *rand.Rand
	// ran is told each lane's load.
	ran func(commands int)
}

// New returns one that tells ran of each lane that has run ahead.
func New(seed uint64, ran func(commands int)) *Crew {
	return &Crew{rand: rand.New(rand.NewPCG(seed, 1)), ran: ran}
}

// Equip draws anew at each call. One machine in seven gets no lanes.
func (c *Crew) Equip(config *capacity.Config) {
	counts := []int{0, 1, 2, 3, 4, 8, capacity.MostLanes}
	config.Lanes, config.Crew = counts[c.rand.IntN(len(counts))], c
}

// Pays leaves a job to the executor now and then, so that the two ways meet.
func (c *Crew) Pays(int) bool { return c.rand.IntN(8) > 0 }

// Run implements capacity.Crew.
func (c *Crew) Run(loads []int, work func(lane int)) {
	for _, lane := range c.rand.Perm(len(loads)) {
		if loads[lane] != 0 {
			c.ran(loads[lane])
			work(lane)
		}
	}
}

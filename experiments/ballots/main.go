// Ballots compares three ways of choosing a command history, in simulation:
//
//   - published: Generalized Paxos as Lamport gave it, where a collision ends
//     the fast ballot for every command (published.go);
//   - overlapping: ours, where classic ballots run beside it (overlapping.go);
//   - classic: classic ballots alone, which is one leader's log (classic.go).
//
// Five replicas exchange messages and sync disks (world.go). Computing is free
// and nothing fails, so the figures count waiting and nothing else. Every run
// ends by checking with package cstruct that the replicas learned one history.
//
//	go run ./experiments/ballots
package main

import (
	"flag"
	"fmt"
	"log"
	"slices"
	"sync"
	"time"
)

var protocols = []struct {
	name  string
	start func(*world) protocol
}{
	{"published", newPublished},
	{"overlapping", newOverlapping},
	{"classic", newClassic},
}

var (
	delays      = []time.Duration{100 * time.Microsecond, 750 * time.Microsecond, 5 * time.Millisecond}
	writeShares = []float64{0, 0.01, 0.05, 0.25, 0.5, 1}
)

func main() {
	seeds := flag.Int("seeds", 3, "runs pooled into each figure of the first table")
	flag.Parse()
	table("100,000 commands/s on a million uneven keys", *seeds, setting{perSecond: 100_000, keys: 1_000_000, commands: 30_000})
	// Many short runs, because one key's history is quadratic to compare.
	table("2,000 commands/s on one key", 5**seeds, setting{perSecond: 2000, keys: 1, commands: 400})
}

func table(title string, seeds int, s setting) {
	fmt.Printf("\n%s: simulated latency at the proposer, p50 / p99 in ms\n\n", title)
	fmt.Println("| delay | writes | published | recoveries/s | overlapping | learned fast | classic |")
	fmt.Println("|---|---|---|---|---|---|---|")
	for _, s.delay = range delays {
		for _, s.writeShare = range writeShares {
			published, overlapping, classic := pool(0, s, seeds), pool(1, s, seeds), pool(2, s, seeds)
			fmt.Printf("| %v | %.0f%% | %v | %.0f | %v | %.1f%% | %v |\n", s.delay, 100*s.writeShare,
				published, float64(published.recoveries)/published.offered.Seconds(),
				overlapping, 100*float64(overlapping.fast)/float64(len(overlapping.latencies)), classic)
		}
	}
}

// pool runs one protocol with several seeds, and adds up the results.
func pool(which int, s setting, seeds int) (sum result) {
	results := make([]result, seeds)
	var runs sync.WaitGroup
	for seed := range results {
		runs.Go(func() {
			var err error
			if results[seed], err = simulate(s, uint64(seed), protocols[which].start); err != nil {
				log.Fatalf("%s, %+v, seed %d: %v", protocols[which].name, s, seed, err)
			}
		})
	}
	runs.Wait()
	for _, r := range results {
		sum.latencies = append(sum.latencies, r.latencies...)
		sum.fast += r.fast
		sum.recoveries += r.recoveries
		sum.offered += r.offered
	}
	return sum
}

func (r result) percentile(p int) time.Duration {
	slices.Sort(r.latencies)
	return r.latencies[len(r.latencies)*p/100]
}

func (r result) String() string {
	return fmt.Sprintf("%.2f / %.2f", 1000*r.percentile(50).Seconds(), 1000*r.percentile(99).Seconds())
}

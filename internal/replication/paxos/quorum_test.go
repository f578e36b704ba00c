package paxos

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
)

// leastOverlap tries every pair of sets of the given sizes.
func leastOverlap(replicas, a, b int) int {
	least := replicas
	for x := range uint(1) << replicas {
		for y := range uint(1) << replicas {
			if bits.OnesCount(x) == a && bits.OnesCount(y) == b {
				least = min(least, bits.OnesCount(x&y))
			}
		}
	}
	return least
}

func TestQuorumsOverlapAsTheArgumentNeeds(t *testing.T) {
	for replicas := 1; replicas <= MaxReplicas; replicas += 2 {
		q := quorumsOf(replicas)
		for claim, holds := range map[string]bool{
			"two majorities meet": leastOverlap(replicas, q.majority, q.majority) > 0,
			"a maybe-chosen command has a voter in any fast quorum": leastOverlap(replicas, q.maybeChosen, q.fast) > 0,
			"the voters for a place show a command as maybe chosen": leastOverlap(replicas, q.place, q.fast) >= q.maybeChosen,
			"a majority alone can place a command":                  q.place <= q.majority,
			"what is chosen fast is on a majority's disks":          q.fast >= q.majority,
		} {
			if !holds {
				t.Errorf("%d replicas, %+v: it is false that %s", replicas, q, claim)
			}
		}
	}
	if got, want := quorumsOf(5), (quorums{majority: 3, fast: 4, maybeChosen: 2, place: 3}); got != want {
		t.Errorf("five replicas have %+v, want %+v", got, want)
	}
}

func TestCounterAgreesWithCountingOneByOne(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 0))
	for range 100 {
		var c counter
		var naive [MaxBatchCommands]int
		for range rng.IntN(MaxReplicas + 1) {
			var vote Bits
			for i := range naive {
				if rng.IntN(3) > 0 {
					vote.set(i)
					naive[i]++
				}
			}
			c.add(vote)
		}
		for k := 1; k <= MaxReplicas; k++ {
			var want []int
			for i, count := range naive {
				if count >= k {
					want = append(want, i)
				}
			}
			if got := slices.Collect(c[k].All()); !slices.Equal(got, want) {
				t.Fatalf("with at least %d votes: %v, want %v", k, got, want)
			}
		}
	}
}

func TestFirstBits(t *testing.T) {
	var want Bits
	for n := range MaxBatchCommands {
		if want.set(n); firstBits(n+1) != want {
			t.Fatalf("the first %d are %x", n+1, firstBits(n+1))
		}
	}
}

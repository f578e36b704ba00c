package paxos

import "testing"

func BenchmarkCountingFiveVotes(b *testing.B) {
	vote := firstBits(40)
	for b.Loop() {
		var c counter
		for range 5 {
			c.add(vote)
		}
	}
}

package paxos

import (
	"math/bits"
	"testing"
)

func BenchmarkCountingFiveVotes(b *testing.B) {
	vote := firstBits(40)
	for b.Loop() {
		var c counter
		for range 5 {
			c.add(vote)
		}
	}
}

// Count returns the number of members.
func (b Bits) Count() (n int) {
	for _, word := range b {
		n += bits.OnesCount64(word)
	}
	return n
}

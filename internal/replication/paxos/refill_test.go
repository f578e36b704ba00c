package paxos

import (
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestRepeatsOfAFetchThatArriveTogetherMakeNoLargeFrame(t *testing.T) {
	const keys, repeats = 60, 200
	s := member(t)
	var d BatchBuilder
	for range keys {
		d.Add(commandOn(command.KindAdd, strings.Repeat("k", command.MaxKeyBytes)))
	}
	b := s.Propose(&d, 1)
	told[*Batch](s, 1)
	fetches := make([]message, repeats)
	for i := range fetches {
		fetches[i] = &fetchBatches{b.Lane, b.Position, b.Position}
	}
	for range 2 { // the first answer may be lost
		s.hear(1, fetches...)
		if copies := len(told[*Batch](s, 1)); copies == 0 || copies*len(b.encoded) > refillBytes {
			t.Fatalf("one frame has %d copies of a batch of %d bytes", copies, len(b.encoded))
		}
	}
}

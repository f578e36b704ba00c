package events

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestTheLapsesThatAFeedIgnoresWouldChangeNothing(t *testing.T) {
	f, random, ignored := NewFeed(16<<10), rand.New(rand.NewPCG(1, 2)), 0
	for i := range 3000 {
		key := fmt.Appendf(nil, "%c:%d", 'a'+random.IntN(3), random.IntN(40))
		ignores, before := f.IgnoresLapsesOf(key), fmt.Sprint(f.waiting.lanes, f.waiting.lost)
		f.Note(&Event{Kind: Lapsed, Time: 1, Key: key, Hold: fmt.Append(nil, random.IntN(1000))})
		if ignores {
			ignored++
			f.Lose(key)
			if fmt.Sprint(f.waiting.lanes, f.waiting.lost) != before {
				t.Fatalf("a lapse of %s has changed the feed", key)
			}
		}
		if i%500 == 0 {
			f.Barrier(1, func(_, _ []byte) {})
		}
	}
	if ignored < 1000 {
		t.Errorf("only %d were ignored", ignored)
	}
}

package quota

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
)

// meteredBucket runs commands on one bucket, whose rate is a whole number of tokens in a millisecond.
type meteredBucket struct {
	*Machine
	nowMs, perMs, burst int64
}

// do puts a check of so many tokens behind the head, which may be empty.
func (b *meteredBucket) do(head string, tokens int64) (granted bool) {
	line := fmt.Sprintf("%stake t %d %d %d", head, tokens, b.burst, b.burst/b.perMs)
	return apply(b.Machine, parse(line), at(b.nowMs)).String()[:2] == "[1"
}

func (b *meteredBucket) hold(call int, tokens int64) bool {
	return b.do(fmt.Sprintf("hold c%d 999999 ", call), tokens)
}

func (b *meteredBucket) close(call int, tokens int64) {
	b.do(fmt.Sprintf("close c%d 30000 ", call), tokens)
}

func (b *meteredBucket) debt() (tokens int64) {
	reply := apply(b.Machine, parse(fmt.Sprintf("take t 0 %d %d", b.burst, b.burst/b.perMs)), at(b.nowMs))
	if _, err := fmt.Sscanf(reply.String(), "[1 %d", &tokens); err != nil {
		panic(reply)
	}
	return b.burst - tokens
}

// Calls come faster than the bucket allows, each holds four times what it uses on average, and they last up to ten seconds.
func TestABusyBucketLimitsWhatCallsUseAndNotWhatTheyHold(t *testing.T) {
	b := meteredBucket{Machine: NewMachine(capacity.Config{Chunks: 1}), perMs: 16, burst: 960_000}
	random, ending, used := rand.New(rand.NewPCG(1, 0)), map[int][]int{}, int64(0)
	for call := range 900 * 25 {
		if b.nowMs += 40; b.hold(call, 3000) {
			b.hold(call, 4000)
			end := call + random.IntN(250)
			ending[end] = append(ending[end], call)
		}
		for _, ended := range ending[call] {
			cost := random.Int64N(2000)
			b.close(ended, cost)
			used += cost
		}
	}
	if share := float64(used) / float64(b.burst+b.perMs*b.nowMs); share < 0.95 || share > 1 {
		t.Errorf("the calls used %.1f%% of the limit", 100*share)
	} else {
		t.Logf("%.1f%%", 100*share)
	}
}

type pastTake struct {
	call         int
	atMs, tokens int64
}

// debtAfter is what a bucket that gains a token a millisecond lacks after those takes.
func debtAfter(takes []pastTake, nowMs int64) int64 {
	var fullMs int64
	for _, take := range takes {
		fullMs = max(fullMs, take.atMs) + take.tokens
	}
	return max(fullMs-nowMs, 0)
}

// undo takes tokens off a call's latest takes.
func undo(takes []pastTake, call int, tokens int64) {
	for i, take := range slices.Backward(takes) {
		if take.call == call {
			takes[i].tokens, tokens = max(take.tokens-tokens, 0), max(tokens-take.tokens, 0)
		}
	}
}

func TestABucketIsNeverFullerThanIfCallsHadTakenOnlyWhatTheyUsed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(1000) {
		w, b := newWorld(seed), meteredBucket{Machine: NewMachine(worldConfig), perMs: 1, burst: 100}
		calls, held := []int{1, 2, 3, 4}, map[int]int64{}
		var takes []pastTake
		for step := range 100 {
			b.nowMs += pick[int64](w, 0, 0, 1, 5, 30)
			slot, n := w.IntN(len(calls)), pick[int64](w, 1, 7, 20, 60)
			switch call, choice := calls[slot], w.IntN(20); {
			case choice < 9 && b.hold(call, held[call]+n):
				takes, held[call] = append(takes, pastTake{call, b.nowMs, n}), held[call]+n
			case choice < 12 && b.do("", n):
				takes = append(takes, pastTake{0, b.nowMs, n})
			case choice < 18:
				unused := min(n, held[call])
				b.close(call, held[call]-unused)
				undo(takes, call, unused)
				calls[slot] = 5 + step
			default:
				b.Barrier(at(b.nowMs))
				b.Machine = restore(t, worldConfig, snapshot(b.Machine))
			}
			if got, least := b.debt(), debtAfter(takes, b.nowMs); got < least {
				t.Fatalf("seed %d, step %d: the bucket lacks %d, but the takes %v leave it lacking %d", seed, step, got, takes, least)
			}
		}
	}
}

func TestATurnoverIsSavedAndTakesRoomWhileItsBucketLasts(t *testing.T) {
	b := meteredBucket{Machine: NewMachine(worldConfig), perMs: 1, burst: 100}
	empty := b.Footprint().SnapshotBytes
	b.do("", 50)
	b.hold(1, 20)
	before := b.Footprint()
	b.Machine = restore(t, worldConfig, snapshot(b.Machine))
	if b.store.Census.Turnovers != 1 || b.Footprint() != before {
		t.Errorf("once loaded, %d buckets count, and the state takes %v and not %v", b.store.Census.Turnovers, b.Footprint(), before)
	}
	b.nowMs = 40
	b.do("", 5)
	if b.close(1, 2); b.debt() != 50-40+5+2 {
		t.Errorf("the bucket lacks %d", b.debt())
	}
	b.Barrier(at(999_999))
	if sweepAll(b.Machine); b.Footprint().SnapshotBytes != empty {
		t.Errorf("in the end the state takes %v", b.Footprint())
	}
}

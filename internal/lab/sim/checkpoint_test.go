// The race detector makes these ten times slower, and a cluster here is one
// goroutine. `make test-all` runs them without it.

//go:build !race

package sim

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// All five replicas debit one key, and a checkpoint starts at every offset from
// well before them to well after.
func TestACheckpointHasOneCoverWheneverItStarts(t *testing.T) {
	t.Parallel()
	covered := map[string]bool{}
	for offset := time.Duration(0); offset < 9*ms; offset += 750 * us {
		s := newStory(plainShape(5))
		s.play(t, func() {
			s.do("ask via 0 INCRBY hot 31", "wait 10ms", "slow 1 > 34")
			s.after(offset, func() { askForCheckpoint(s.machines[0]) })
			s.do("wait 1ms")
			for id := range s.machines {
				s.do(fmt.Sprintf("send debit via %d TH.DEBIT hot %d", id, 1<<id), "wait 750us")
			}
			s.out.Reset()
			s.do("wait 10ms", "saved hot")
		})
		if !strings.HasPrefix(s.out.String(), "replicas 01234: the checkpoint has") {
			t.Errorf("at offset %v:\n%s", offset, s.out.String())
		}
		covered[s.out.String()] = true
	}
	if len(covered) < 4 {
		t.Errorf("the checkpoints hardly raced the debits: %v", covered)
	}
}

// A schedule says what to do before each command of a history.
type schedule func(rng *rand.Rand) []string

var schedules = map[string]schedule{
	"a checkpoint racing every command": func(*rand.Rand) []string { return []string{"checkpoint 0"} },
	"checkpoints at random": func(rng *rand.Rand) []string {
		return pick(rng, nil, nil, []string{fmt.Sprint("checkpoint ", rng.IntN(5))})
	},
	"a restart from each checkpoint": func(*rand.Rand) []string {
		return []string{"checkpoint 0", "wait 10ms", "restart 4", "until ready 4"}
	},
	"merges that lag on one replica": func(rng *rand.Rand) []string {
		return pick(rng, []string{"checkpoint 0"}, []string{"stall snapshots 4 700ms", "checkpoint 0"}, []string{"restart 4", "until ready 4"})
	},
	"rot, and its repair": func(rng *rand.Rand) []string {
		return pick(rng, nil, []string{"checkpoint 0"}, []string{"rot 4", "checkpoint 0"})
	},
	"a wipe now and then": func(rng *rand.Rand) []string {
		return pick(rng, nil, []string{"checkpoint 0"}, []string{"wipe 4", "start 4", "until ready 4"})
	},
}

// Cleanup is invisible: a checkpoint moves the agreed clock, sweeps, prunes and
// truncates, and no client can tell. Within each run, the replicas cut at
// different barriers, and the oracle compares their digests at every checkpoint.
func TestOneHistoryGivesTheSameRepliesUnderAnyCheckpointSchedule(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	fromFormat8(t, func(t *testing.T, f format.Number) {
		plain := plainShape(5)
		plain.foundedIn = f
		want := repliesUnder(t, plain, func(*rand.Rand) []string { return nil })
		restless := plain
		restless.scrubPeriod, restless.barrierEvery, restless.cleanupPace = 500*ms, 70*ms, 1
		for name, schedule := range schedules {
			for _, shape := range []shape{plain, restless} {
				for i, got := range repliesUnder(t, shape, schedule) {
					if got != want[i] {
						t.Errorf("with %s, %s; with no checkpoint, %s", name, got, want[i])
						break
					}
				}
			}
		}
	})
}

// repliesUnder sends one history through replica 4, a command at each step of
// time. Lifetimes end between two steps, so a few milliseconds change nothing.
func repliesUnder(t *testing.T, shape shape, before schedule) (replies []string) {
	const step = 300 * ms
	history, accidents := rand.New(rand.NewPCG(7, 0)), rand.New(rand.NewPCG(8, 0))
	s := newStory(shape)
	s.play(t, func() {
		for i, start := 1, s.now; i <= 40; i++ {
			s.runFor(start + time.Duration(i)*step - s.now)
			s.do(before(accidents)...)
			key, life := pick(history, "a", "b"), (step * time.Duration(1+2*history.IntN(8)) / 2).Milliseconds()
			command := pick(history,
				fmt.Sprintf("PSETEX %s %d 1000", key, 2*life+150), fmt.Sprintf("TH.RESERVE %s hold %d %d", key, i, life),
				fmt.Sprintf("TH.SETTLE %s hold 1", key), fmt.Sprintf("TH.ONCE id %d INCRBY a 100", life),
				fmt.Sprintf("TH.ADD %s %d", key, 100+i), fmt.Sprintf("TH.DEBIT %s %d", key, i), "GET "+key)
			s.do("send r via 4 " + command)
			replies = append(replies, fmt.Sprintf("command %d, %s, gets %s", i, command, outcome(s.await("r"))))
		}
	})
	return replies
}

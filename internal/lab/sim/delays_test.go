package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Every replica proposes all the time, so each vote log ends in batches that the others have yet to confirm.
func TestUnderLoadACommandTakesTwoDelaysOrFour(t *testing.T) {
	for _, replicas := range []int{3, 5, 7} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			t.Parallel()
			s := plainShape(replicas)
			s.delay, s.keysBytes, s.stateBytes, s.logBytes, s.changesBytes = 4*ms, 8<<20, 16<<20, 8<<20, 8<<20
			w := newWorld(s, rand.New(rand.NewPCG(1, 0)), nil)
			w.heal(w.machines)
			w.requireAnswers(w.machines)
			w.runFor(200 * ms)

			const rounds = 60
			var commuting, conflicting []time.Duration
			send := func(m *machine, op command.Op, waits *[]time.Duration) {
				sentAt := w.now
				op.N = int64(w.scheduled)
				w.submitRaw(m, []command.Command{op.Append(nil)}, func([]command.Reply) { *waits = append(*waits, w.now-sentAt) })
			}
			for range rounds {
				for _, m := range w.machines {
					send(m, command.Op{Kind: command.KindAdd, Key: []byte("usage")}, &commuting)
					send(m, command.Op{Kind: command.KindIncrBy, Key: []byte("hot")}, &conflicting)
					w.runFor(w.upTo(s.delay / time.Duration(replicas)))
				}
			}
			if w.runFor(10 * s.delay); w.err != nil || len(commuting)+len(conflicting) != 2*rounds*replicas {
				t.Fatalf("%d and %d were answered: %v", len(commuting), len(conflicting), w.err)
			}
			// A turn of the loop takes a little time too.
			for delays, waits := range map[float64][]time.Duration{2: commuting, 4: conflicting} {
				if took := float64(slices.Max(waits)) / float64(s.delay); took > delays+0.1 {
					t.Errorf("a command took %.2f delays, where %v are enough", took, delays)
				}
			}
		})
	}
}

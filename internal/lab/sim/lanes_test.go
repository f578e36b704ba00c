//go:build !race

package sim

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// looking returns a transaction that is short and needs no room for records, and may yet change much.
func looking(windows int) command.Command {
	cmd := command.AppendGroup(nil, command.KindMulti, windows)
	for i := range windows {
		cmd = command.Op{Kind: command.KindSlide, Key: fmt.Appendf(nil, "%08d", i), Limit: 1, PeriodMs: 1}.Append(cmd)
	}
	return cmd
}

// Every replica is sent, all at once, commands that each take half of a lane's part, and one that takes more.
func TestNoLanePassesItsPartUnderTheLeastBounds(t *testing.T) {
	t.Parallel()
	const many = 12 // a replica dares to have several in flight only after a while
	large, tooLarge := looking(407), looking(command.MaxOps)
	for _, replicas := range []int{5, 7} {
		rng := rand.New(rand.NewPCG(1, 1))
		shape := randomShape(rng).withRealBounds(rng)
		shape.replicas, shape.maxDiskBytes, shape.scrubPeriod, shape.loss, shape.deadline = replicas, leastDiskBytes, time.Hour, 0, 5*time.Second
		w := newWorld(shape, rng, nil)
		result := w.run(1, func() {
			for _, m := range w.machines {
				m.start()
			}
			(&storm{world: w}).requireAnswers(w.machines)
			codes, answered := map[command.Code]int{}, 0
			for _, m := range w.machines {
				w.submitRaw(m, append(slices.Repeat([]command.Command{large}, many), tooLarge), func(replies []command.Reply) {
					for _, reply := range replies {
						codes[reply.Code()]++
					}
					answered++
				})
			}
			w.runUntil(recoveryLimit, func() bool {
				for _, m := range w.machines {
					u := field(reflect.ValueOf(m.process.node), "path", "intake", "unsettled")
					if bytes, part := field(u, "bytes").Int(), field(u, "laneBytes").Int(); bytes > part {
						w.failf("a lane may add %d bytes, and its part is %d", bytes, part)
					}
				}
				return answered == replicas
			})
			if codes[0] != many*replicas || codes[command.CodeOOM] != replicas {
				w.failf("the replies of %d replicas had the codes %v", replicas, codes)
			}
			w.finish()
		})
		for _, err := range result.Failures {
			t.Error(err)
		}
	}
}

//go:build !race

package sim

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/command"
)

func manyParts(kind command.Kind, parts int, op command.Op) command.Command {
	cmd := command.AppendGroup(nil, kind, parts)
	for i := range parts {
		op.Key = fmt.Appendf(nil, "%050d", i)
		cmd = op.Append(cmd)
	}
	return cmd
}

// Every replica is sent, all at once, commands that each take most of a lane's part, and one that takes more.
func TestNoLanePassesItsPartUnderTheLeastBounds(t *testing.T) {
	t.Parallel()
	large := manyParts(command.KindMDel, 900, command.Op{Kind: command.KindDel})
	tooLarge := manyParts(command.KindMulti, 1000, command.Op{Kind: command.KindSettle, Hold: []byte("h")})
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
				w.submitRaw(m, []command.Command{large, large, tooLarge, large}, func(replies []command.Reply) {
					for _, reply := range replies {
						codes[reply.Code()]++
					}
					answered++
				})
			}
			w.runUntil(recoveryLimit, func() bool {
				for _, m := range w.machines {
					u := field(reflect.ValueOf(m.process.node), "intake", "unsettled")
					if bytes, part := field(u, "bytes").Int(), field(u, "laneBytes").Int(); bytes > part {
						w.failf("a lane may add %d bytes, and its part is %d", bytes, part)
					}
				}
				return answered == replicas
			})
			if codes[0] != 3*replicas || codes[command.CodeOOM] != replicas {
				w.failf("the replies of %d replicas had the codes %v", replicas, codes)
			}
			w.finish()
		})
		for _, err := range result.Failures {
			t.Error(err)
		}
	}
}

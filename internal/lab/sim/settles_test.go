//go:build !race

package sim

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestALongTransactionOfSettlesClosesItsNamesOnEveryReplica(t *testing.T) {
	const settles = 200
	rng := rand.New(rand.NewPCG(1, 0))
	w := newWorld(plainShape(3).withRealBounds(rng), rng, nil)
	ask := func(m *machine, c command.Command) (reply string) {
		w.submitRaw(m, []command.Command{c}, func(replies []command.Reply) { reply = replies[0].String() })
		w.runUntil(recoveryLimit, func() bool { return reply != "" })
		return reply
	}
	result := w.run(1, func() {
		w.healAll()
		w.insist(w.machines[0], func() spoken { return typed("SET k%d 100", 0) })
		long := command.AppendGroup(nil, command.KindMulti, settles)
		for i := range settles {
			long = append(long, typed("TH.SETTLE k0 h%d 0", i).command...)
		}
		ask(w.machines[0], long)
		for i, m := range w.machines {
			if reply := ask(m, typed("TH.RESERVE k0 h%d 5 60000", settles-1-i).command); !strings.Contains(reply, "settled already") {
				w.failf("a reserve at replica %d got %s", i, reply)
			}
		}
	})
	for _, err := range result.Failures {
		t.Error(err)
	}
}

package quota

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
)

// Whatever limits, periods and bursts a key has been given before, a reply says what the same caller will find next.
func TestRepliesStayTrueAsLimitsChange(t *testing.T) {
	for seed := range uint64(150) {
		dice := rand.New(rand.NewPCG(seed, 0))
		pick := func(among ...int64) int64 { return among[dice.IntN(len(among))] }
		m, ms := NewMachine(capacity.Config{Chunks: 1}), int64(0)
		kind := command.Kind(pick(int64(command.KindTake), int64(command.KindWindow)))
		for step := range 20 {
			op := command.Op{Kind: kind, Key: []byte("k"), Limit: pick(1, 3, 7, 10, 1000, 999_983), PeriodMs: pick(7, 1000, 60_000, dayMs)}
			if kind == command.KindTake {
				op.Burst = pick(0, 0, 1, 5, 300)
			}
			op.N, op.Flags = pick(1, 1, 2, 5, 300, op.Limit), command.Flags(pick(0, 0, 0, int64(command.FlagForce), int64(command.FlagRefund)))
			ms += pick(1, 1, 1, 333, 50_000, dayMs/7)
			before := snapshot(m)
			reply := apply(m, op.Append(nil), at(ms))
			var granted, left, retryMs, resetMs int64
			fmt.Sscanf(reply.String(), "[%d %d %d %d]", &granted, &left, &retryMs, &resetMs)

			expect := func(what string, n, afterMs int64, want bool) {
				next := op
				next.N, next.Flags = n, 0
				got := apply(restore(t, capacity.Config{Chunks: 1}, snapshot(m)), next.Append(nil), at(ms+afterMs))
				if strings.HasPrefix(got.String(), "[1 ") != want {
					t.Fatalf("seed %d, step %d: %+v got %v, but %s got %v", seed, step, op, reply, what, got)
				}
			}
			if left > 0 {
				expect("taking what is left", left, 0, true)
			}
			expect("taking one more", left+1, 0, false)
			expect("taking all after the reset", cmp.Or(op.Burst, op.Limit), resetMs, true)
			if retryMs > 0 && op.Flags == 0 || retryMs >= 0 && op.Flags == command.FlagForce {
				expect("coming back when told", op.N, retryMs, true)
			}
			inAll := apply(restore(t, capacity.Config{Chunks: 1}, before), groupOf(command.KindAll, op.Append(nil)), at(ms))
			if !strings.Contains(inAll.String(), reply.String()) {
				t.Fatalf("seed %d, step %d: %+v got %v alone, and %v in a TH.ALL", seed, step, op, reply, inAll)
			}
		}
	}
}

package quota

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
)

// BenchmarkBarrierAmidLapses times one barrier after gateways have died, so that a second's holds lapse together.
func BenchmarkBarrierAmidLapses(b *testing.B) {
	const keys, holds = 2_000_000, 30_000
	for _, deleted := range []bool{false, true} {
		b.Run(fmt.Sprint("deleted=", deleted), func(b *testing.B) {
			m, now, next := NewMachine(capacity.Config{Chunks: 1024, OffHeap: true, FeedBytes: 16 << 20}), epoch, 0
			defer m.Close()
			run := func(op command.Op, key int) {
				op.Key = fmt.Appendf(nil, "job:%040d", key%keys)
				m.Apply([]command.Command{op.Append(nil)}, now, nil)
			}
			for key := range keys {
				run(command.Op{Kind: command.KindSet, N: 1000}, key)
			}
			for b.Loop() {
				b.StopTimer()
				for end := next + holds; next < end; next, now = next+1, now+command.Second/holds {
					run(command.Op{Kind: command.KindAdd, N: 1}, next)
					if run(command.Op{Kind: command.KindReserve, Hold: fmt.Append(nil, next), N: 1, TTLMs: 1000}, next); deleted {
						run(command.Op{Kind: command.KindDel}, next)
					}
				}
				for key := range keys / 4 { // so that the holds leave the cache
					run(command.Op{Kind: command.KindAdd, N: 1}, next+key)
				}
				m.Recycle(m.TakeChanges())
				now += command.Second
				b.StartTimer()
				m.Barrier(now)
			}
		})
	}
}

package quota

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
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

// BenchmarkMassOfHolds reports the longest command, barrier and step of the sweeper, when a million holds end within a second.
func BenchmarkMassOfHolds(b *testing.B) {
	const holds = 1_000_000
	for _, c := range []struct {
		name, fate string
		keys       int
	}{{"lapse", "", 1}, {"written", "debit k%d 1", 1}, {"deleted", "del k%d", 1}, {"written-apart", "debit k%d 1", 10_000}, {"deleted-apart", "del k%d", 10_000}, {"expired-apart", "expire k%d 1", 10_000}} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				m := NewMachine(capacity.Config{Chunks: 1024, OffHeap: true, FeedBytes: 16 << 20, MaxMemoryBytes: 2 << 30})
				m.Barrier(epoch)
				for i := range holds {
					if i < c.keys {
						apply(m, parse(fmt.Sprintf("set k%d 9999999", i)), epoch)
					}
					apply(m, command.Op{Kind: command.KindReserve, Key: fmt.Append(nil, "k", i%c.keys), Hold: fmt.Append(nil, i), N: 1, TTLMs: 1000}.Append(nil), epoch+command.Time(i)*900)
				}
				longest := func(unit string, times int, step func(i int)) {
					var most time.Duration
					for i := range times {
						start := time.Now()
						step(i)
						most = max(most, time.Since(start))
					}
					b.ReportMetric(float64(most.Microseconds()), unit)
				}
				when := at(1950 - 1050*record.OneIf(c.name == "expired-apart"))
				longest("command-µs", c.keys*min(len(c.fate), 1), func(i int) { apply(m, parse(fmt.Sprintf(c.fate, i)), when) })
				longest("barrier-µs", 1, func(int) { m.Barrier(at(2000)) })
				longest("sweep-µs", 6000, func(int) { m.Sweep() })
				m.Close()
			}
		})
	}
}

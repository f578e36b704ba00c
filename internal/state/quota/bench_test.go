package quota

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

var benchKeys = flag.Int("keys", 1_000_000, "keys in the benchmarks' machine")

const benchBatch = 256

var benchConfig = capacity.Config{Chunks: 1024, OffHeap: true, MaxMemoryBytes: 3 << 30}

func benchKey(i int) []byte { return fmt.Appendf(nil, "budget:%017d", i) }

// filled returns a machine of counters, which the benchmarks share.
var filled = func() func() *Machine {
	var m *Machine
	return func() *Machine {
		if m == nil {
			m = NewMachine(benchConfig)
			for i := range *benchKeys {
				m.Apply([]command.Command{command.Op{Kind: command.KindSet, Key: benchKey(i), N: 1e12}.Append(nil)}, epoch, nil)
			}
		}
		return m
	}
}()

// commands builds two million commands that lie together, as in a log.
func commands(build func(dst []byte, i int) command.Command) []command.Command {
	all := make([]command.Command, 1<<21)
	var log []byte
	for i := range all {
		start := len(log)
		log = build(log, i)
		all[i] = log[start:len(log):len(log)]
	}
	return all
}

func onRandomKeys(op command.Op) []command.Command {
	return commands(func(dst []byte, _ int) command.Command {
		op.Key = benchKey(rand.IntN(*benchKeys))
		if op.Kind == command.KindTake {
			op.Key[0] = 'r'
		}
		return op.Append(dst)
	})
}

func applyAll(b *testing.B, m *Machine, all []command.Command) {
	b.ReportAllocs()
	b.ResetTimer()
	for i := 0; i < b.N; i += benchBatch {
		m.Guard(func() { m.Apply(all[i%len(all):][:benchBatch], epoch+command.Time(i), nil) })
		if m.ChangedBytes() > 32<<20 {
			m.Recycle(m.TakeChanges())
		}
	}
}

func BenchmarkApply(b *testing.B) {
	for _, op := range []command.Op{
		{Kind: command.KindAdd, N: 1}, {Kind: command.KindDebit, N: 1}, {Kind: command.KindGet},
		{Kind: command.KindTake, N: 1, Limit: 1e6, PeriodMs: 1e11},
	} {
		all := onRandomKeys(op)
		b.Run(op.Kind.String(), func(b *testing.B) { applyAll(b, filled(), all) })
	}
}

func BenchmarkNumbered(b *testing.B) {
	m, debits := filled(), onRandomKeys(command.Op{Kind: command.KindDebit, N: 1})
	batch, next := make([]command.Command, benchBatch), [32]uint64{}
	salt := rand.Uint64()
	b.ReportAllocs()
	b.ResetTimer()
	for i := 0; i < b.N; i += benchBatch {
		client := i / benchBatch % len(next)
		id, acked := command.NewSessionID(epoch, salt+uint64(client)), next[client]
		for j := range batch {
			next[client]++
			batch[j] = command.AppendNumbered(batch[j][:0], debits[(i+j)%len(debits)], id, next[client], acked)
		}
		if m.Apply(batch, epoch, nil); i%(1<<18) == 0 {
			m.Barrier(epoch)
		}
	}
}

// BenchmarkHolds settles a random hold and opens another, among a million on one key.
func BenchmarkHolds(b *testing.B) {
	const open = 1 << 20
	m, key := NewMachine(benchConfig), []byte("pool")
	defer m.Close()
	m.Apply([]command.Command{command.Op{Kind: command.KindSet, Key: key, N: 1e15}.Append(nil)}, epoch, nil)
	reserve := func(dst []byte, i int) command.Command {
		return command.Op{Kind: command.KindReserve, Key: key, Hold: benchKey(i), N: 5, TTLMs: 1e6}.Append(dst)
	}
	for i := range open {
		m.Apply([]command.Command{reserve(nil, i)}, epoch-open+command.Time(i), nil)
	}
	order := rand.Perm(open)
	applyAll(b, m, commands(func(dst []byte, i int) command.Command {
		if i%2 == 1 {
			return reserve(dst, order[i/2])
		}
		return command.Op{Kind: command.KindSettle, Key: key, Hold: benchKey(order[i/2]), N: 3}.Append(dst)
	}))
}

func BenchmarkTouches(b *testing.B) {
	c := command.AppendNumbered(nil, command.Op{Kind: command.KindDebit, Key: benchKey(1), N: 1}.Append(nil), command.NewSessionID(epoch, 1), 1e6, 1e6-100)
	var touches []command.Touch
	for b.Loop() {
		touches = c.Touches(touches[:0])
	}
}

func BenchmarkValidate(b *testing.B) {
	c := command.Op{Kind: command.KindDebit, Key: benchKey(1), N: 1}.Append(nil)
	for b.Loop() {
		_ = c.Validate()
	}
}

func BenchmarkNewMachine(b *testing.B) {
	for b.Loop() {
		NewMachine(capacity.Config{Chunks: 4})
	}
}

func BenchmarkSweepStep(b *testing.B) {
	for m := filled(); b.Loop(); {
		m.Sweep()
	}
}

func BenchmarkLoad(b *testing.B) {
	m := filled()
	saved := snapshot(m)
	for b.Loop() {
		restore(b, benchConfig, saved).Close()
	}
	keys := float64(m.Keys())
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/keys, "ns/key")
	b.ReportMetric(float64(size(saved.chunks))/keys, "saved-B/key")
	b.ReportMetric(float64(m.store.Table.ResidentBytes())/keys, "memory-B/key")
}

// BenchmarkGroups runs commands of three debits each.
func BenchmarkGroups(b *testing.B) {
	for _, kind := range []command.Kind{command.KindAll, command.KindMulti} {
		all := commands(func(dst []byte, _ int) command.Command {
			dst = command.AppendGroup(dst, kind, 3)
			for range 3 {
				dst = command.Op{Kind: command.KindDebit, Key: benchKey(rand.IntN(*benchKeys)), N: 1}.Append(dst)
			}
			return dst
		})
		b.Run(kind.String(), func(b *testing.B) { applyAll(b, filled(), all) })
	}
}

// BenchmarkChurn opens a short window on a new key with each command, in a store that
// is so full of lasting records. Nothing but Apply sweeps, as in a replay.
func BenchmarkChurn(b *testing.B) {
	const memoryBytes, barrierCommands = 512 << 20, 1 << 12
	for _, lasting := range []command.Op{{Kind: command.KindSet, N: 1}, {Kind: command.KindReserve, Hold: []byte("h"), TTLMs: 1e9}} {
		for _, percent := range []int{5, 50, 95, 99} {
			m := NewMachine(capacity.Config{Chunks: 1024, OffHeap: true, MaxMemoryBytes: memoryBytes})
			for i := 0; m.Fullness() < float64(percent)/100; i++ {
				lasting.Key = benchKey(i)
				m.Apply([]command.Command{lasting.Append(nil)}, epoch, nil)
				if m.ChangedBytes() > 32<<20 {
					m.Recycle(m.TakeChanges())
				}
			}
			batch, now, serial := make([]command.Command, benchBatch), epoch, uint64(0)
			b.Run(fmt.Sprintf("%v/%d%%", lasting.Kind, percent), func(b *testing.B) {
				var key []byte
				for i := 0; i < b.N; i += benchBatch {
					for j := range batch {
						serial++
						key = record.Le.AppendUint64(append(key[:0], "rate:0123456789:"...), serial)
						batch[j] = command.Op{Kind: command.KindWindow, Key: key, N: 1, Limit: 9, PeriodMs: 1}.Append(batch[j][:0])
					}
					if m.Apply(batch, now, nil); serial%barrierCommands == 0 {
						now += command.Millisecond
						m.Barrier(now)
						m.Recycle(m.TakeChanges())
					}
				}
				b.ReportMetric(m.Fullness(), "fullness")
			})
			m.Close()
		}
	}
}

func BenchmarkScan(b *testing.B) {
	for _, count := range []int{10, 1000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			m, cursor, keys := filled(), uint64(0), 0
			for b.Loop() {
				var page [][]byte
				cursor, page = m.Browser.Scan(cursor, count)
				keys += len(page)
			}
			b.ReportMetric(float64(keys)/float64(b.N), "keys/op")
		})
	}
}

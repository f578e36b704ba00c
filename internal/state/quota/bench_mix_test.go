package quota

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// mixStream is a family of keys, some of them far more popular than others.
type mixStream struct {
	weight, keys, keyBytes int
	skew                   float64
	op                     command.Op
	// checks makes it a TH.ALL. A hold is settled holdCommands later.
	checks, holdCommands int
}

// combinedMix follows workloads/combined.json, at 300,000 commands a second.
var combinedMix = []mixStream{
	{weight: 40, keys: 4e6, keyBytes: 24, skew: 0.99, op: command.Op{Kind: command.KindAdd, N: 50}},
	{weight: 20, keys: 1e6, keyBytes: 256, skew: 0.8, op: command.Op{Kind: command.KindDebit, N: 50}},
	{weight: 15, keys: 6e6, keyBytes: 24, skew: 0.6, op: command.Op{Kind: command.KindTake, N: 1, Limit: 50, PeriodMs: 864e5}},
	{weight: 5, keys: 100, keyBytes: 256, skew: 0.99, op: command.Op{Kind: command.KindDebit, N: 50}},
	{weight: 4, keys: 25e5, keyBytes: 32, skew: 0.9, op: command.Op{Kind: command.KindDebit, N: 50}},
	{weight: 4, keys: 25e5, keyBytes: 32, skew: 0.9, op: command.Op{Kind: command.KindDebit, N: 50}, checks: 12},
	{weight: 6, keys: 1e6, keyBytes: 64, skew: 0.8, op: command.Op{Kind: command.KindReserve, N: 50, TTLMs: 30000}, holdCommands: 3e5},
	{weight: 6, keys: 1e6, keyBytes: 64, skew: 0.8, op: command.Op{Kind: command.KindReserve, N: 50, TTLMs: 2000}, holdCommands: 12e5},
}

func (s *mixStream) key(stream, index int) []byte {
	key := make([]byte, s.keyBytes)
	le.PutUint64(key[len(key)-8:], uint64(index<<8|stream))
	return key
}

// draw approximates Zipf's law.
func (s *mixStream) draw(stream int) command.Op {
	op, power := s.op, 1-s.skew
	op.Key = s.key(stream, int(math.Pow(1+rand.Float64()*(math.Pow(float64(s.keys), power)-1), 1/power))-1)
	return op
}

func mixCommands(mix []mixStream) []command.Command {
	var byWeight []int
	for i, s := range mix {
		for range s.weight {
			byWeight = append(byWeight, i)
		}
	}
	settlements := map[int]command.Op{}
	return commands(func(dst []byte, i int) command.Command {
		if op, due := settlements[i]; due {
			return op.Append(dst)
		}
		stream := byWeight[rand.IntN(len(byWeight))]
		s := &mix[stream]
		if s.checks > 0 {
			dst = command.AppendGroup(dst, command.KindAll, s.checks)
			for range s.checks - 1 {
				dst = s.draw(stream).Append(dst)
			}
		}
		op := s.draw(stream)
		if s.holdCommands > 0 {
			op.Hold = fmt.Appendf(nil, "%013d", i)
			settlements[i+s.holdCommands] = command.Op{Kind: command.KindSettle, Key: op.Key, Hold: op.Hold, N: 30}
		}
		return op.Append(dst)
	})
}

// BenchmarkCombined applies the hardest standard workload, with its 18 million keys.
func BenchmarkCombined(b *testing.B) {
	const batchCommands, commandsPerSecond = 64, 300_000
	m, all, now := NewMachine(benchConfig), mixCommands(combinedMix), epoch
	defer m.Close()
	apply := func(batch []command.Command) {
		if m.Apply(batch, now, nil); m.ChangedBytes() > 32<<20 {
			m.Recycle(m.TakeChanges())
		}
	}
	for stream, s := range combinedMix {
		for i := range s.keys {
			op := s.op
			if op.Key = s.key(stream, i); op.Kind != command.KindTake {
				op = command.Op{Kind: command.KindSet, Key: op.Key, N: 1e12}
			}
			apply([]command.Command{op.Append(nil)})
		}
	}
	b.Run("apply", func(b *testing.B) {
		for i := 0; i < b.N; i += batchCommands {
			apply(all[i%len(all):][:batchCommands])
			if now += batchCommands * command.Second / commandsPerSecond; now >= m.Clock()+command.Second {
				m.Barrier(now)
			}
		}
	})
	b.Run("read", func(b *testing.B) { // what the protocol's thread does with each
		var touches []command.Touch
		for i := range b.N {
			touches, _ = all[i%len(all)].ValidTouches(touches[:0])
			MaxChangeBytes(all[i%len(all)])
		}
	})
}

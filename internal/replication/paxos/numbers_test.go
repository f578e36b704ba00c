package paxos

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

// numbered commands are lists of a mode, a series and a number. asKeys gives the protocol each number as an ordinary key.
type numbered struct{ asKeys bool }

func (n numbered) Describe(cmd []byte, keys *Keys) (weight int, err error) {
	keys.Use(nil, Read) // as every real command has a key too
	for u := range slices.Chunk(cmd, 4) {
		if n.asKeys {
			keys.Use(u[1:], Mode(u[0]))
		} else {
			keys.UseNumber(u[1:2], uint64(binary.LittleEndian.Uint16(u[2:])), Mode(u[0]))
		}
	}
	return 0, nil
}

// randomNumbered draws a batch. In every other one, most commands count upwards, as a client's do.
func randomNumbered(rng *rand.Rand, numbers int) (commands [][]byte) {
	counts, next := rng.IntN(2) == 0, rng.IntN(numbers)
	for range 1 + rng.IntN(1+rng.IntN(min(numbers, MaxBatchCommands))) {
		var cmd []byte
		if next++; counts && rng.IntN(20) > 0 {
			cmd = binary.LittleEndian.AppendUint16(append(cmd, byte(Write), 0), uint16(next))
		}
		for range rng.IntN(3) {
			cmd = binary.LittleEndian.AppendUint16(append(cmd, byte(rng.IntN(int(modes))), byte(rng.IntN(2))), uint16(rng.IntN(numbers)))
		}
		commands = append(commands, cmd)
	}
	return commands
}

func TestNumbersConflictAsKeysDo(t *testing.T) {
	decoders := [2]Decoder{{Commands: numbered{asKeys: true}}, {Commands: numbered{}}}
	for _, numbers := range []int{2, 100, 3000} {
		rng := rand.New(rand.NewPCG(4, uint64(numbers)))
		var sets [2]pendingSet
		var held [][2]*Batch
		for step := range 2000 {
			var builder BatchBuilder
			for _, cmd := range randomNumbered(rng, numbers) {
				builder.Add(cmd)
			}
			var pair [2]*Batch
			for i := range pair {
				same := builder
				pair[i] = same.finish(Batch{Lane: LaneID{0, 1}, Position: 2}, &decoders[i])
			}
			if want, got := sets[0].admit(pair[0]), sets[1].admit(pair[1]); got != want {
				t.Fatalf("%d numbers, step %d: clean %x, want %x", numbers, step, got, want)
			}
			for held = append(held, pair); len(held) > rng.IntN(30) || step == 1999 && len(held) > 0; {
				at := rng.IntN(len(held))
				sets[0].release(held[at][0])
				sets[1].release(held[at][1])
				held = slices.Delete(held, at, at+1)
			}
		}
		if left := len(sets[1].numbers.blocks); left > 0 {
			t.Errorf("%d numbers: %d blocks outlast their batches", numbers, left)
		}
	}
}

// BenchmarkNumbers gives the time to describe, admit and release one number, in runs of 32, with 16,384 pending.
func BenchmarkNumbers(b *testing.B) {
	const batchCommands, pending = 128, 128
	for name, commands := range map[string]numbered{"as keys": {asKeys: true}, "as bits": {}} {
		b.Run(name, func(b *testing.B) {
			decoder := Decoder{Commands: commands}
			var set pendingSet
			var builder BatchBuilder
			var held [pending]*Batch
			for i := 0; b.Loop(); i++ {
				for j := range batchCommands {
					builder.Add(binary.LittleEndian.AppendUint16(append(make([]byte, 0, 4), byte(Write), byte(j/32)), uint16(32*i+j%32)))
				}
				if old := held[i%pending]; old != nil {
					set.release(old)
				}
				held[i%pending] = builder.finish(Batch{Lane: LaneID{0, 1}, Position: 2}, &decoder)
				set.admit(held[i%pending])
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*batchCommands), "ns/op")
		})
	}
}

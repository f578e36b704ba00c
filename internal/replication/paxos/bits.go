package paxos

import (
	"encoding/binary"
	"iter"
	"math/bits"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
)

// MaxBatchCommands is the most commands that one batch holds.
const MaxBatchCommands = 256

// Bits is a set of commands in one batch.
type Bits [MaxBatchCommands / 64]uint64

// firstBits returns the set of the first n commands.
func firstBits(n int) (b Bits) {
	for i := 0; n > 0; i, n = i+1, n-64 {
		b[i] = ^uint64(0) >> max(0, 64-n)
	}
	return b
}

func (b *Bits) set(i int) { b[i/64] |= 1 << (i % 64) }

func (b Bits) has(i int) bool { return b[i/64]&(1<<(i%64)) != 0 }

func (b Bits) empty() bool { return b == Bits{} }

func (b Bits) or(o Bits) Bits {
	for i := range b {
		b[i] |= o[i]
	}
	return b
}

func (b Bits) and(o Bits) Bits {
	for i := range b {
		b[i] &= o[i]
	}
	return b
}

func (b Bits) without(o Bits) Bits {
	for i := range b {
		b[i] &^= o[i]
	}
	return b
}

// All yields the members in order.
func (b Bits) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, word := range b {
			for ; word != 0; word &= word - 1 {
				if !yield(i*64 + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}

// counter counts votes for all of a batch's commands at once: element k is the
// set of commands that have at least k votes.
type counter [MaxReplicas + 1]Bits

func (c *counter) add(vote Bits) {
	for word, carried := range vote {
		for k := 1; carried != 0 && k <= MaxReplicas; k++ {
			c[k][word], carried = c[k][word]|carried, c[k][word]&carried
		}
	}
}

func (b Bits) write(w *wire.Writer) {
	var raw [MaxBatchCommands / 8]byte
	for i, word := range b {
		binary.LittleEndian.PutUint64(raw[8*i:], word)
	}
	n := len(raw)
	for n > 0 && raw[n-1] == 0 {
		n--
	}
	w.Bytes(raw[:n])
}

func readBits(r *wire.Reader) (b Bits) {
	var raw [MaxBatchCommands / 8]byte
	copy(raw[:], r.Take(r.Below(len(raw)+1)))
	for i := range b {
		b[i] = binary.LittleEndian.Uint64(raw[8*i:])
	}
	return b
}

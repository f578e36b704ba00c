// Compress compares ways of compressing a snapshot's chunk.
//
//	go run ./experiments/compress
//
// The chunks are made up: 5,000 keys of 24 bytes in hash order, each with a value
// and a time, as in one of 4,096 chunks of 20 million keys. Results are in journal
// entry 15.
package main

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/minio/minlz"
)

type codec struct {
	name           string
	encode, decode func(dst, src []byte) []byte
}

func codecs() []codec {
	encoder := must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1)))
	decoder := must(zstd.NewReader(nil))
	return []codec{
		//lint:ignore SA1019 It is here to be compared with its successor.
		{"s2", s2.Encode, func(dst, src []byte) []byte { return must(s2.Decode(dst, src)) }},
		{"minlz",
			func(dst, src []byte) []byte { return must(minlz.Encode(dst, src, minlz.LevelFastest)) },
			func(dst, src []byte) []byte { return must(minlz.Decode(dst, src)) }},
		{"zstd",
			func(dst, src []byte) []byte { return encoder.EncodeAll(src, dst[:0]) },
			func(dst, src []byte) []byte { return must(decoder.DecodeAll(src, dst[:0])) }},
	}
}

func main() {
	rng := rand.New(rand.NewPCG(1, 1))
	fmt.Println("| keys | codec | size | encode MB/s | decode MB/s |")
	for _, keys := range []struct {
		name string
		next func() string
	}{
		{"numbered", func() string { return fmt.Sprintf("budget:%017d", rng.IntN(20e6)) }},
		{"random hex", func() string { return fmt.Sprintf("budget:%017x", rng.Uint64()) }},
	} {
		chunk := makeChunk(rng, keys.next)
		for _, c := range codecs() {
			packed, scratch := c.encode(nil, chunk), make([]byte, 2*len(chunk))
			fmt.Printf("| %s | %s | %.0f%% | %.0f | %.0f |\n", keys.name, c.name, 100*float64(len(packed))/float64(len(chunk)),
				speed(len(chunk), func() { c.encode(scratch, chunk) }), speed(len(chunk), func() { c.decode(scratch, packed) }))
		}
	}
}

func makeChunk(rng *rand.Rand, nextKey func() string) (chunk []byte) {
	const now, hourMs = 1_800_000_000_000, 3_600_000
	for range 5000 {
		key := nextKey()
		chunk = append(append(chunk, byte(len(key)), 1), key...)
		chunk = binary.LittleEndian.AppendUint64(chunk, 1_000_000-rng.Uint64N(5000))
		chunk = binary.LittleEndian.AppendUint64(chunk, now-rng.Uint64N(hourMs))
	}
	return chunk
}

func speed(bytes int, do func()) float64 {
	result := testing.Benchmark(func(b *testing.B) {
		for b.Loop() {
			do()
		}
	})
	return float64(bytes) * 1e3 / float64(result.NsPerOp())
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

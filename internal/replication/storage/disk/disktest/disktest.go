// Package disktest has a folder in memory that loses whatever was not synced, and
// ways to damage it, for the simulator and for tests of what is kept in folders.
package disktest

import (
	"fmt"
	"iter"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
)

// Harms yields copies of m, each harmed in one way, and a description: every bit
// flipped, every file removed, and every file cut short at several places.
func Harms(t testing.TB, m *Memory) iter.Seq2[string, *Memory] {
	return func(yield func(string, *Memory) bool) {
		try := func(harm func(*Memory), format string, args ...any) bool {
			clone := m.Clone()
			harm(clone)
			return yield(fmt.Sprintf(format, args...), clone)
		}
		names, err := m.List()
		check(t, err)
		for _, name := range names {
			size, err := open(t, m, name).Size()
			check(t, err)
			if !try(func(c *Memory) { check(t, c.Remove(name)) }, "%s removed", name) {
				return
			}
			for cut := int64(0); cut < size; cut += disk.SectorBytes / 4 {
				if !try(func(c *Memory) { check(t, open(t, c, name).Truncate(cut)) }, "%s cut to %d bytes", name, cut) {
					return
				}
			}
			for bit := range 8 * size {
				if !try(func(c *Memory) { flip(t, open(t, c, name), bit/8, 1<<(bit%8)) }, "%s with bit %d flipped", name, bit) {
					return
				}
			}
		}
	}
}

// Scribble harms m as a fuzzer's input says. Each four bytes name a file, an
// offset, and the bits to flip there; no bits means to cut the file there.
func Scribble(t testing.TB, m *Memory, script []byte) {
	names, err := m.List()
	check(t, err)
	for ; len(script) >= 4 && len(names) > 0; script = script[4:] {
		file := open(t, m, names[int(script[0])%len(names)])
		size, err := file.Size()
		check(t, err)
		switch offset := int64(script[1])<<8 | int64(script[2]); {
		case size == 0:
		case script[3] == 0:
			check(t, file.Truncate(offset%size))
		default:
			flip(t, file, offset%size, script[3])
		}
	}
}

func flip(t testing.TB, file disk.File, offset int64, bits byte) {
	var b [1]byte
	check(t, disk.ReadFull(file, b[:], offset))
	b[0] ^= bits
	_, err := file.WriteAt(b[:], offset)
	check(t, err)
}

func open(t testing.TB, m *Memory, name string) disk.File {
	file, err := m.Open(name)
	check(t, err)
	return file
}

func check(t testing.TB, err error) {
	if err != nil {
		t.Fatal(err)
	}
}

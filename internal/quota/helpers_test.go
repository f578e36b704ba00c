package quota

import (
	"fmt"
	"slices"
	"testing"
)

// epoch is where the tests' time starts: a whole hour, in 2027.
const epoch Time = 1_800_000_000 * second

func at(ms int64) Time { return epoch + Time(ms)*millisecond }

func apply(m *Machine, c Command, stamp Time) (reply Reply) {
	m.Apply([]Command{c}, stamp, func(_ int, r Reply) { reply = slices.Clone(r) })
	return reply
}

// snapshot captures the machine at its agreed clock, in one go.
func snapshot(m *Machine) [][]byte {
	m.Barrier(0)
	m.BeginCapture()
	chunks := make([][]byte, m.config.Chunks)
	var chunk []byte
	for i := range chunks {
		for done := false; !done; {
			chunk, done = m.CaptureStep(chunk)
		}
		chunks[i], chunk = slices.Clone(chunk), chunk[:0]
	}
	return chunks
}

func digests(t testing.TB, chunks [][]byte) []uint64 {
	t.Helper()
	all := make([]uint64, len(chunks))
	for i, chunk := range chunks {
		var err error
		if all[i], err = ChunkDigest(chunk); err != nil {
			t.Fatalf("chunk %d: %v", i, err)
		}
	}
	return all
}

// entries lists what a snapshot holds, for messages.
func entries(chunks [][]byte) (lines []string) {
	for _, chunk := range chunks {
		_ = ReadChunk(chunk, func(e Entry) error {
			lines = append(lines, fmt.Sprintf("\n%+v", e))
			return nil
		})
	}
	slices.Sort(lines)
	return lines
}

func restore(t testing.TB, config Config, chunks [][]byte) *Machine {
	t.Helper()
	m := NewMachine(config)
	for i, chunk := range slices.Backward(chunks) {
		if err := m.Load(i, chunk); err != nil {
			t.Fatal(err)
		}
	}
	return m
}

// sweepAll goes round a small machine at least once.
func sweepAll(m *Machine) {
	for quiet := 0; quiet < 200; quiet++ {
		if m.Sweep() {
			quiet = 0
		}
	}
}

func groupOf(kind Kind, parts ...Command) Command {
	return append(AppendGroup(nil, kind, len(parts)), slices.Concat(parts...)...)
}

func onceOf(id string, ttlMs int64, c Command) Command {
	return append(AppendOnce(nil, []byte(id), ttlMs), c...)
}

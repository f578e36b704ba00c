package quota

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
)

// epoch is where the tests' time starts: a whole hour, in 2027.
const epoch command.Time = 1_800_000_000 * command.Second

func at(ms int64) command.Time { return epoch + command.Time(ms)*command.Millisecond }

func apply(m *Machine, c command.Command, stamp command.Time) (reply command.Reply) {
	m.Apply([]command.Command{c}, stamp, func(_ int, r command.Reply) { reply = slices.Clone(r) })
	return reply
}

// state is a canonical state, by chunk.
type state struct {
	at     entry.Moment
	chunks [][]byte
}

// sift passes each chunk's entries through a filter.
func sift(at entry.Moment, chunks [][]byte) state {
	s, filter := state{at, make([][]byte, len(chunks))}, entry.FilterForState(at)
	for i, rest := range chunks {
		for len(rest) > 0 {
			var name, value []byte
			name, value, rest = entry.Cut(rest)
			s.chunks[i] = filter.Append(s.chunks[i], name, value)
		}
	}
	return s
}

// stateOf reads the machine's memory, as it stands.
func stateOf(m *Machine) state {
	chunks := make([][]byte, m.store.Config.SavedChunks())
	for i := range chunks {
		for copier, done := m.Copy(i), false; !done; {
			chunks[i], done = copier.Step(chunks[i])
		}
	}
	return sift(m.Moment(), chunks)
}

// snapshot is stateOf after a barrier that leaves the agreed clock where it is.
func snapshot(m *Machine) state {
	m.Barrier(0)
	return stateOf(m)
}

func digests(t testing.TB, s state) []uint64 {
	t.Helper()
	all := []uint64{uint64(s.at.Clock)}
	for i, chunk := range s.chunks {
		if err := entry.Read(chunk, func(*entry.Entry) error { return nil }); err != nil {
			t.Fatalf("chunk %d: %v", i, err)
		}
		all = append(all, entry.Digester{}.Entries(chunk))
	}
	return all
}

// entries lists what a state holds, for messages.
func entries(s state) (lines []string) {
	for _, chunk := range s.chunks {
		_ = entry.Read(chunk, func(e *entry.Entry) error {
			lines = append(lines, fmt.Sprintf("\n%+v", *e))
			return nil
		})
	}
	slices.Sort(lines)
	return lines
}

func restore(t testing.TB, config capacity.Config, s state) *Machine {
	t.Helper()
	return load(t, NewMachine(config), s)
}

func load(t testing.TB, m *Machine, s state) *Machine {
	t.Helper()
	m.Resume(s.at)
	for i, chunk := range s.chunks {
		if err := m.Load(i, chunk); err != nil {
			t.Fatal(err)
		}
	}
	if err := m.Loaded(); err != nil {
		t.Fatal(err)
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

func groupOf(kind command.Kind, parts ...command.Command) command.Command {
	if kind == command.KindAll {
		parts = withSourcesApart(parts)
	}
	return append(command.AppendGroup(nil, kind, len(parts)), slices.Concat(parts...)...)
}

func onceOf(id string, ttlMs int64, c command.Command) command.Command {
	return append(command.AppendOnce(nil, []byte(id), ttlMs), c...)
}

func unnumbered(c command.Command) command.Command {
	_, inner, _ := c.Numbering()
	return inner
}

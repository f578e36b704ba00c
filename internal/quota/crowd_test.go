package quota

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/command"
)

// A client has somehow learned which names share a chunk.
func TestNoChunkBecomesMoreThanASmallPartOfTheState(t *testing.T) {
	config := Config{Chunks: 1024, MaxMemoryBytes: 64 << 20, MaxSnapshotBytes: 2 << 20}
	set := func(name []byte) command.Command {
		return command.Op{Kind: command.KindSet, Key: name, N: 1 << 40}.Append(nil)
	}
	for _, c := range []struct {
		entry   func(name []byte) Entry
		command func(name []byte) command.Command
	}{
		{func(name []byte) Entry { return Entry{Kind: EntryCounter, Key: name} }, set},
		{func(name []byte) Entry { return Entry{Kind: EntryHold, Key: []byte("k"), Hold: name} }, func(name []byte) command.Command {
			return command.Op{Kind: command.KindReserve, Key: []byte("k"), Hold: name, N: 1, TTLMs: 60_000}.Append(nil)
		}},
		{func(name []byte) Entry { return Entry{Kind: EntryOnce, Key: name} }, func(name []byte) command.Command {
			return append(command.AppendOnce(nil, name, 60_000), set([]byte("k"))...)
		}},
	} {
		l, tried := newLanes(config), 0
		l.do(set([]byte("k")))
		next := func(inChunk bool) []byte {
			for {
				tried++
				name := fmt.Appendf(make([]byte, 240, 256), "%d", tried)
				if e := c.entry(name); (l.m.ChunkOf(&e)%config.Chunks == 7) == inChunk {
					return name
				}
			}
		}
		for l.do(c.command(next(true))).Code() != command.CodeOOM {
			if bytes := l.m.Footprint().SnapshotBytes; bytes > config.MaxSnapshotBytes/12 {
				t.Fatalf("one chunk has %d bytes of %v entries", bytes, c.entry(nil).Kind)
			}
		}
		if l.do(c.command(next(false))).Code() == command.CodeOOM || l.do(set([]byte("k"))).Code() == command.CodeOOM {
			t.Errorf("a chunk that is crowded with %v entries refuses what does not add to it", c.entry(nil).Kind)
		}
	}
}

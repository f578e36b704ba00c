package quota

import (
	"fmt"
	"maps"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/changes"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
)

// heldBytes is the memory of some changes, and of the blocks that the machine keeps for more.
func heldBytes(m *Machine, c *changes.Changes) (bytes int64) {
	for _, blocks := range [][][]byte{c.Blocks, m.store.Changes.Spare} {
		for _, block := range blocks {
			bytes += int64(cap(block))
		}
	}
	return bytes
}

func TestChangesTakeWhatTheyAreCountedAt(t *testing.T) {
	const changesBytes = 8 << 20
	m := NewMachine(capacity.Config{Chunks: 64, OffHeap: true})
	defer m.Close()
	apply(m, parse("window w 1 5 1000"), epoch)
	number := uint64(0)
	replyOf := func(parts int) func() command.Command {
		return func() command.Command {
			number++
			return numbered(longReply(parts, number), command.NewSessionID(epoch, 1), number, 0)
		}
	}
	// Each inherits the spare blocks of the one before.
	for _, c := range []struct {
		name string
		next func() command.Command
	}{
		{"short keys", func() command.Command { number++; return parse(fmt.Sprintf("add k%0100d 1", number)) }},
		{"replies of just over half a block", replyOf(150)},
		{"replies of just over a block", replyOf(300)},
	} {
		for m.ChangedBytes() < changesBytes {
			apply(m, c.next(), epoch)
		}
		counted, changes := m.ChangedBytes(), m.TakeChanges()
		if held := heldBytes(m, changes); held > counted+counted/8 {
			t.Errorf("%s are counted at %d bytes, and take %d", c.name, counted, held)
		}
		m.Recycle(changes)
	}
}

// The outcomes that a cut has copied get blocks that were never the machine's.
func TestSpareBlocksDoNotGrowWithTheCuts(t *testing.T) {
	m := NewMachine(capacity.Config{Chunks: 64, OffHeap: true})
	defer m.Close()
	number, session := uint64(0), command.NewSessionID(epoch, 1)
	heldAfter := func(cuts int) int64 {
		for range cuts {
			for range 1000 {
				number++
				apply(m, numbered(parse(fmt.Sprintf("incrby k%0100d 1", number%1000)), session, number, number-1), epoch)
			}
			changes := m.TakeChanges()
			if changes.Copied == nil {
				t.Fatal("the cut has copied no outcome")
			}
			bands := changes.Bands(m.store.Config.SavedChunks())
			for !bands.Dealt() {
				if _, _, intact := bands.Deal(changes.Bytes()); !intact {
					t.Fatal("the changes are damaged")
				}
			}
			bands.Release()
			m.Recycle(changes)
		}
		return heldBytes(m, &changes.Changes{})
	}
	if early, late := heldAfter(5), heldAfter(50); early == 0 || late > early {
		t.Errorf("the spare blocks take %d bytes after 5 cuts, and %d after 50 more", early, late)
	}
}

func TestBandsHaveTheNewestChangeFirstAndFewOfTheOthers(t *testing.T) {
	m, balances := NewMachine(capacity.Config{Chunks: 2}), map[string]int64{}
	for i := range 20_000 { // enough keys for some to share a hash
		key := fmt.Sprint("k", i/4%2000)
		apply(m, parse("incrby "+key+" 1"), epoch)
		balances[key]++
	}
	taken, saved := m.TakeChanges(), map[string]int64{}
	bands := taken.Bands(m.store.Config.SavedChunks())
	read, replaced, _ := bands.Deal(taken.Bytes())
	for i, block := range bands.Blocks {
		for len(block) > 0 {
			var e entry.Entry
			chunk, name, value, rest := changes.Cut(block)
			if block = rest; e.Decode(name, value) && saved[string(e.Key)] == 0 && i < bands.BlocksThrough(chunk) {
				saved[string(e.Key)] = int64(e.Balance.Lo)
			}
		}
	}
	if !maps.Equal(saved, balances) || read != taken.Bytes() || replaced < read*3/4 {
		t.Errorf("of %d bytes it read %d and left out %d, and the newest changes are %v", taken.Bytes(), read, replaced, saved)
	}
}

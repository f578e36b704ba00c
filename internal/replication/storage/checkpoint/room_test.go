package checkpoint

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// A crafted state's values are large, and a client has chosen their chunks and how they compress.
const craftedScale, craftedValueBytes = 128, 40_000

// crafter writes values to a store that is as full as a replica lets it become.
type crafter struct {
	*history
	// byChunk holds names for each chunk of keys, and live those that have a value.
	byChunk [][][]byte
	live    [][]byte
	random  *rand.ChaCha8
}

func newCrafter(t *testing.T, seed uint64) *crafter {
	c := &crafter{history: newHistory(seed), random: rand.NewChaCha8([32]byte{})}
	c.scale, c.config = craftedScale, &quota.Config{Chunks: machineConfig.Chunks, OffHeap: true, MaxMemoryBytes: 64 << 20}
	c.byChunk = make([][][]byte, c.config.Chunks)
	machine := newNode(t, c.history).machine
	for i := range 20_000 {
		name := fmt.Append(nil, "k", i)
		chunk := machine.ChunkOf(&entry.Entry{Kind: record.KindString, Key: name})
		c.byChunk[chunk] = append(c.byChunk[chunk], name)
	}
	return c
}

func (c *crafter) noise() []byte {
	value := make([]byte, craftedValueBytes)
	_, _ = c.random.Read(value)
	return value
}

// padded compresses well in a small section, and too well to be kept so in a large one.
func (c *crafter) padded() []byte {
	value := make([]byte, craftedValueBytes)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(value[:craftedValueBytes/50])
	return value
}

func (c *crafter) cut(commands ...command.Command) {
	c.commands, c.states = append(c.commands, commands), append(c.states, nil)
}

// replace deletes all values, and fills so many chunks from the first on.
func (c *crafter) replace(first, chunks int, value func() []byte) {
	var deletions []command.Command
	for _, name := range c.live {
		deletions = append(deletions, command.Op{Kind: command.KindDel, Key: name}.Append(nil))
	}
	c.cut(deletions...)
	c.live = nil
	for i := range int(options.Bytes) * craftedScale * 2 / 3 / craftedValueBytes {
		c.live = append(c.live, c.byChunk[first+i%chunks][i/chunks])
	}
	for names := range slices.Chunk(c.live, 8) {
		var writes []command.Command
		for _, name := range names {
			writes = append(writes, setString(name, value()))
		}
		c.cut(writes...)
	}
}

func (c *crafter) requireLive(n *node) {
	n.t.Helper()
	check(n.t, n.err)
	check(n.t, n.manager.Trouble())
	if keys := n.reopened().machine.Keys(); keys != int64(len(c.live)) {
		n.t.Fatalf("%d keys of %d were loaded", keys, len(c.live))
	}
}

// A merge comes to the chunks that have grown before those that were emptied.
func TestAStateThatMovesToEarlierChunksStaysInsideTheBound(t *testing.T) {
	t.Parallel()
	c := newCrafter(t, 1)
	c.replace(24, 8, c.noise)
	n := newNode(t, c.history).merge(c.last())
	c.replace(0, 8, c.padded)
	c.requireLive(n.merge(c.last()))
}

// One node merges at random cuts, and another fetches now and then. Each step checks the bound.
func TestNoPlacingOfValuesPassesTheBound(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		c := newCrafter(t, seed)
		n, fetcher := newNode(t, c.history), newNode(t, c.history)
		for range 5 {
			chunks := 8 << c.IntN(3)
			c.replace(c.IntN(len(c.byChunk)-chunks+1), chunks, []func() []byte{c.noise, c.padded}[c.IntN(2)])
			n.merge(n.applied + 1 + c.Uint64N(c.last()-n.applied)).follow(c.last())
			for range c.IntN(20) {
				fetcher.fetchOne(n, n.applied)
			}
		}
		fetcher.fetch(n, n.applied)
		fetcher.install()
		check(t, fetcher.err)
		c.cut()
		c.requireLive(n.merge(c.last()))
		c.requireLive(fetcher.reopened().merge(c.last()))
	}
}

func setString(name, value []byte) command.Command {
	put := command.Op{Kind: command.KindPut, Key: name, Hold: value, N: command.OpaqueString}
	return put.Append(command.AppendCommit(nil, command.CommitHead{Stamp: epoch, Timeless: true, Reply: command.AppendInt(nil, 1)}, 1))
}

// Keys of one chunk come and go, so its changes name far more than it ever holds.
func TestOneChunksChangesNeverPileUp(t *testing.T) {
	t.Parallel()
	const limit = 500
	c := newCrafter(t, 1)
	c.cut()
	n, behind := newNode(t, c.history).follow(1), newNode(t, c.history).follow(1)
	n.ChunkChangesBytes = limit
	for names := range slices.Chunk(c.byChunk[3], 20) {
		var deletions []command.Command
		for _, name := range names {
			deletions = append(deletions, setString(name, nil), command.Op{Kind: command.KindDel, Key: name}.Append(nil))
		}
		c.cut(deletions...)
		found, _ := n.follow(c.last()).View().current.between(nil, 3, 0, c.last())
		if bytes := found.rawBytes(3); bytes > 3*limit {
			t.Fatalf("a fold of the chunk would read %d bytes", bytes)
		}
	}
	behind.fetch(n, n.applied)
	if bytes := behind.View().incoming.rawBytes(3); bytes > 3*limit {
		t.Errorf("a peer was sent %d bytes of it", bytes)
	}
	behind.install()
	c.requireLive(behind)
}

// The replica has been away for so long that every chunk comes whole. To fold its own would take as long as a merge, and all be for nothing.
func TestAStateThatIsBeingReplacedIsNotFolded(t *testing.T) {
	t.Parallel()
	c := newCrafter(t, 1)
	c.replace(0, len(c.byChunk), c.padded)
	stale := newNode(t, c.history).merge(c.last())
	const tooFullToKeepBoth = 0.75
	for stale.manager.pressure() < tooFullToKeepBoth {
		c.cut(setString(c.live[c.IntN(len(c.live))], c.padded()))
		stale.follow(c.last())
	}
	c.cut()
	donor := newNode(t, c.history).merge(c.last())
	giver, taker := donor.NewReader(), stale.NewReader()
	for want := (Want{End: donor.Chunks, Until: donor.applied}); want.First < want.End; stale.requireBound() {
		bundle, end, err := giver.Bundle(want, 1)
		check(t, errors.Join(err, taker.Receive(bundle)))
		want.First = end
	}
	if taker.Folded > 0 || stale.View().Hollow {
		t.Errorf("it has written %d images to make room, and hollow is %t", taker.Folded, stale.View().Hollow)
	}
	stale.install()
	c.requireLive(stale)
}

// Room is counted uncompressed, and a merge frees it only as it commits an image.
func TestAMergeOfValuesThatCompressWellFreesRoomAsItGoes(t *testing.T) {
	t.Parallel()
	c := newCrafter(t, 1)
	c.replace(0, len(c.byChunk)/2, func() []byte {
		value := c.noise()
		clear(value[len(value)/50:])
		return value
	})
	n := newNode(t, c.history).merge(c.last())
	c.requireLive(n)
	view := n.View()
	for _, s := range view.current {
		if s.isImage() && s.roomFrom(s.first, n.blockBytes()) > view.imageBytes/2 {
			t.Errorf("one image takes %d bytes of room, and all take %d", s.roomFrom(s.first, n.blockBytes()), view.imageBytes)
		}
	}
}

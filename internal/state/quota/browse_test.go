package quota

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// A chunk is merged and sent whole, so no client may learn which of its keys share one.
// It may narrow that down to an eighth of them.
func TestAScanDoesNotShowWhichKeysShareAChunk(t *testing.T) {
	const keys, chunks = 20_000, 128
	m := NewMachine(capacity.Config{Chunks: chunks})
	for i := range keys {
		apply(m, parse(fmt.Sprint("set k", i, " 1")), epoch)
	}
	var order []int
	for cursor, first := uint64(0), true; first || cursor != 0; first = false {
		var page [][]byte
		cursor, page = m.Browser.Scan(cursor, 500)
		for _, key := range page {
			order = append(order, m.ChunkOf(&entry.Entry{Kind: record.KindCounter, Key: key}))
		}
	}
	if len(order) != keys {
		t.Fatalf("it showed %d keys of %d", len(order), keys)
	}
	// The client would keep some keys that it saw together, and delete the rest.
	for kept := range slices.Chunk(order, 100) {
		var counts [chunks]int
		for _, chunk := range kept {
			counts[chunk]++
		}
		if most := slices.Max(counts[:]); most > 4*len(kept)/(chunks/8) {
			t.Fatalf("%d of %d keys in a row share a chunk", most, len(kept))
		}
	}
}

// A client lets two keys expire together, and watches the count of keys drop. If the sweeper went chunk
// by chunk, keys that go in one step would be of one chunk, and the client could collect those.
func TestTheCountOfKeysDoesNotShowWhichShareAChunk(t *testing.T) {
	const keys, chunks = 40_000, 256
	m, chunkOf := NewMachine(capacity.Config{Chunks: chunks}), map[string]int{}
	for i := range keys {
		key := fmt.Append(nil, "k", i)
		op := command.Op{Kind: command.KindSet, Key: key}
		if i%40 == 0 {
			op.TTLMs, chunkOf[string(key)] = 1, m.ChunkOf(&entry.Entry{Kind: record.KindCounter, Key: key})
		}
		apply(m, op.Append(nil), epoch)
	}
	for m.Barrier(at(10)); len(chunkOf) > 0; {
		m.Sweep()
		gone, goneChunks := 0, map[int]bool{}
		for key, chunk := range chunkOf {
			if m.store.Hash(&m.store.PartKey, record.SpaceKeys, []byte(key)); m.store.Get(&m.store.PartKey) == nil {
				gone, goneChunks[chunk] = gone+1, true
				delete(chunkOf, key)
			}
		}
		if gone >= 8 && len(goneChunks) < 4 {
			t.Fatalf("%d keys went in one step, from only %d chunks", gone, len(goneChunks))
		}
	}
}

package checkpoint

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// A large node's deltas have many blocks each, and it is their room that makes merges due.
const largeScale, largeKeys, largeDeltaKeys = 8, 5 * fullKeys, 80

func newLargeNode(t *testing.T) *node {
	h := newHistory(1)
	h.scale = largeScale
	for keys := range slices.Chunk(h.Perm(largeKeys), 2*largeDeltaKeys) {
		h.write(keys...)
	}
	n := newNode(t, h).merge(h.last())
	clear(n.reached)
	return n
}

func (n *node) applyLargeDelta() {
	n.history.write(n.history.Perm(largeKeys)[:largeDeltaKeys]...)
	n.apply()
}

func (n *node) hasTrimmed() bool {
	return slices.ContainsFunc(n.View().current, func(s *segment) bool { return s.trimmedBytes > 0 })
}

// Merges get a step here only when a delta has no room, as on a machine that is far too busy.
// Commands wait meanwhile, so each wait must be a small part of a merge.
func TestADeltaWithoutRoomWaitsForLittleOfAMerge(t *testing.T) {
	t.Parallel()
	n := newLargeNode(t)
	for merges := n.manager.Totals.Merges; n.manager.Totals.Merges < merges+3; {
		before := n.WrittenBytes()
		n.applyLargeDelta()
		n.cut(false)
		if written, image := n.WrittenBytes()-before, n.View().imageBytes; written > image/2 {
			t.Fatalf("a delta waited while %d bytes were written, and all the images have %d", written, image)
		}
	}
	n.verify()
}

// untilTrimmed adds deltas until some have lost their first blocks. It returns the node as it was before the last.
func (n *node) untilTrimmed() (before *node) {
	for deltas := 0; !n.hasTrimmed(); deltas++ {
		if before = mustOpen(n.t, n.history, n.disk.Clone()); deltas > 100 {
			n.t.Fatal("no delta was trimmed")
		}
		n.applyLargeDelta()
		n.cut(false)
	}
	return before
}

func TestTrimmedDeltasServeEveryReader(t *testing.T) {
	t.Parallel()
	n := newLargeNode(t)
	h, behind := n.history, n.untilTrimmed()
	if offer, oldest := n.View().Offer(), n.View().current.without((*segment).isImage)[0]; offer.ChangesFrom <= oldest.since {
		t.Errorf("it offers changes from %d, though the delta from %d is trimmed", offer.ChangesFrom, oldest.since)
	}
	for _, fetcher := range []*node{behind, newNode(t, h)} {
		fetcher.fetch(n, n.applied)
		fetcher.install()
		fetcher.reopened().verify()
	}
	n = n.reopened()
	if n.scrub(); n.manager.Totals.Repairs > 0 {
		t.Error("the scrub found damage")
	}
	if at := h.write().last(); n.merge(at).View().Merged != newNode(t, h).merge(at).View().Merged {
		t.Error("its digest is not that of the others")
	}
}

// traffic runs steady commands, in ticks of a tenth of a delta, and cuts when the manager wants to.
// An operator's checkpoint comes early in every other merge. It returns the highest pressure,
// and the largest share of a merge that was done in one tick.
func (n *node) traffic(deltas int, eachTick func()) (pressure, share float64) {
	const ticks, tickLogBytes = 10, 1000
	k, log := n.manager, LogState{End: 2, Durable: 2}
	k.BytesPerSecond, k.DeltaLogBytes, k.ChangesBytes = 0, ticks*tickLogBytes, 64<<10
	var sinceMerge int
	for i := range deltas {
		n.applyLargeDelta()
		if sinceMerge++; k.merge == nil {
			sinceMerge = 0
		}
		early := sinceMerge == 2 && k.Totals.Merges%2 == 0
		k.Cut(n.applied, []byte("cover"), early || k.Due() == NeedCheckpoint, 1, log.End)
		n.applyLargeDelta() // so that there are changes, as there are under load
		for range ticks {
			log.End += tickLogBytes
			m, before := k.merge, int64(0)
			if m != nil {
				before = m.doneBytes
			}
			eachTick()
			for range 20 {
				n.now += time.Millisecond
				k.Advance(n.now, log, false)
			}
			if m != nil && i > deltas/2 {
				share = max(share, float64(m.doneBytes-before)/float64(m.totalBytes))
			}
			pressure = max(pressure, k.pressure())
		}
	}
	return pressure, share
}

func TestAFullStoreMergesAtAnEvenPace(t *testing.T) {
	t.Parallel()
	n := newLargeNode(t)
	pressure, share := n.traffic(100, func() {})
	if n.verify(); pressure >= alonePressure || share > 0.06 || len(n.reached) > 0 {
		t.Errorf("deltas took %.2f of their room, and one tick did %.2f of a merge: %v", pressure, share, n.reached)
	}
}

// Steps at low priority take a whole tick and achieve nothing here, as if other programs had the cores.
func TestAMergeThatLagsLeavesLowPriorityInTime(t *testing.T) {
	t.Parallel()
	n := newLargeNode(t)
	k, run, finish := n.manager, n.manager.Go, func() {}
	k.Go = func(urgent bool, work func() error, done func()) {
		if urgent {
			run(urgent, work, done)
		} else {
			finish = done
		}
	}
	pressure, _ := n.traffic(100, func() {
		finish()
		finish = func() {}
	})
	if pressure > 0.9 || n.reached["made a delta wait for a merge"] > 0 {
		t.Errorf("deltas took %.2f of their room: %v", pressure, n.reached)
	}
}

func TestALateMergeGoesBeforeADeltaThatIsNot(t *testing.T) {
	t.Parallel()
	n := newLargeNode(t)
	k := n.manager
	n.applyLargeDelta()
	n.cut(true)
	n.step()
	k.DeltaLogBytes, k.ChangesBytes, k.CheckpointBytes = 1<<30, 1<<20, 1000
	n.applyLargeDelta()
	k.Cut(n.applied, []byte("cover"), false, 1, 2)
	m, before := k.merge, k.merge.doneBytes
	if k.Advance(n.now+time.Second, LogState{End: 2000, Durable: 2000}, false); m.doneBytes == before {
		t.Error("the delta took the step")
	}
}

// The log's syncs wait for whatever has been written before them.
func TestAMergeWritesALargeChunkInPiecesUnlessItIsBehind(t *testing.T) {
	t.Parallel()
	const chunkBytes = 3 * usualStepBytes / 2
	var entries []byte
	for i := 0; len(entries) < chunkBytes; i++ {
		entries = (&entry.Entry{Kind: record.KindCounter, Key: keyName(i)}).Append(entries)
	}
	for stepBytes, inPieces := range map[int64]bool{usualStepBytes: true, mostStepBytes: false} {
		s, err := Open(disktest.NewMemory(), Options{Chunks: 2, Bytes: 64 << 20})
		check(t, err)
		cut, chunks := Cut{ID: 1}, [][]byte{entries, nil}
		check(t, s.Restore(cut, func(chunk int) []byte { return chunks[chunk] }))
		file, m, r := &syncCounter{File: s.file}, newMerge(s.View(), cut), s.NewReader()
		for s.file = file; !m.committed; {
			check(t, m.step(r, stepBytes))
		}
		read, err := r.Read(0, cut.ID, m.filter)
		check(t, err)
		if (file.mostBytes <= usualStepBytes/2) != inPieces || file.unsyncedBytes > 0 || !bytes.Equal(read, entries) {
			t.Errorf("in steps of %d bytes, a sync found %d, and %d were left", stepBytes, file.mostBytes, file.unsyncedBytes)
		}
	}
}

type syncCounter struct {
	disk.File
	unsyncedBytes, mostBytes int
}

func (f *syncCounter) WriteAt(p []byte, offset int64) (int, error) {
	f.unsyncedBytes += len(p)
	return f.File.WriteAt(p, offset)
}

func (f *syncCounter) WriteBack() error {
	f.mostBytes, f.unsyncedBytes = max(f.mostBytes, f.unsyncedBytes), 0
	return f.File.WriteBack()
}

// The shared time stands still here, in another replica's turn.
func TestWorkGoesOnThoughItsTurnNeverComes(t *testing.T) {
	t.Parallel()
	n := newLargeNode(t)
	n.manager.Seat = func() Seat { return Seat{Place: 1, Among: 5} }
	pressure, _ := n.traffic(100, func() {})
	if n.verify(); pressure >= alonePressure || len(n.reached) > 0 || n.manager.Saving() {
		t.Errorf("deltas took %.2f of their room: %v", pressure, n.reached)
	}
}

package checkpoint

import (
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// Every image loses most of its chunks, and keeps one. With the larger memory, a
// repair can take two chunks at a time.
func TestScatteredRotIsRepairedInsideTheBound(t *testing.T) {
	t.Parallel()
	for memory, mostSegments := range map[int64]int{changesBytes: 256, 16 << 10: 128} {
		h := newHistory(1)
		h.scale = 4
		n := newNode(t, h.fill(0, h.scale*fullKeys)).merge(h.last())
		for _, s := range n.View().current {
			for chunk := s.first; s.isImage() && chunk < min(s.end-1, n.Chunks/2); chunk++ {
				n.rot(chunk)
			}
		}
		n.manager.ChangesBytes = memory
		clear(n.reached)
		if n.scrub(); n.reached["made a delta wait for a merge"] > 0 || n.View().imageBytes > n.Bytes/4*3 {
			t.Errorf("the repair ran short of room, and has left %d bytes of images: %v", n.View().imageBytes, n.reached)
		}
		if n.verify(); len(n.View().current) > mostSegments {
			t.Errorf("the repair has left %d segments in the catalog", len(n.View().current))
		}
		n.reopened().verify()
	}
}

func TestRotInAnyBlockIsRepaired(t *testing.T) {
	t.Parallel()
	h := newHistory(1).fill(0, 100)
	before := newNode(t, h).merge(h.last()).follow(h.churn(2, 100).last())
	for _, s := range before.View().current {
		for _, at := range []int64{0, s.dataBytes() - 1, s.dataBytes()} { // the last is in the index
			if len(s.sections) == 0 {
				continue
			}
			n := mustOpen(t, h, before.disk.Clone())
			check(t, s.extents.write(n.file, []byte{0xa5}, at))
			if n.scrub(); n.manager.Totals.Repairs == 0 {
				t.Errorf("byte %d of the segment for chunk %d at cut %d rotted unseen", at, s.first, s.cut.ID)
			}
			n.verify()
			n.reopened().verify()
		}
	}
}

func TestAMergeThatMeetsRotHasItRepaired(t *testing.T) {
	t.Parallel()
	h := newHistory(1).fill(0, 100)
	n := newNode(t, h).merge(h.last())
	n.rot(5)
	h.churn(2, 100)
	n.apply()
	n.cut(true)
	n.stepWhile(func() bool {
		if n.manager.Pressed() {
			n.cut(false)
		}
		return n.manager.Totals.Repairs == 0 || n.manager.scrub.hurryFor > 0
	})
	if n.merge(h.last()); n.View().Merged != newNode(t, h).merge(h.last()).View().Merged {
		t.Error("the repaired state has another digest")
	}
}

func TestMemoryThatDiffersIsNeverWrittenToDisk(t *testing.T) {
	t.Parallel()
	h := newHistory(1).fill(0, 100)
	n := newNode(t, h).merge(h.last())
	n.machine.Apply([]command.Command{command.Op{Kind: command.KindAdd, Key: keyName(7), N: 1}.Append(nil)}, epoch, nil)
	n.machine.TakeChanges() // as if no command had done it
	if n.scrub(); !errors.Is(n.manager.Trouble(), ErrMemoryDiffers) {
		t.Errorf("the scrub found %v", n.manager.Trouble())
	}
	n.reopened().verify()
}

func TestAStoreThatHasNeverCutIsScrubbed(t *testing.T) {
	t.Parallel()
	n := newNode(t, newHistory(1).churn(1, 30))
	n.apply()
	n.scrub()
	n.verify()
}

// The transfer began with the replica's own segments, and was given up. The next one takes it up again.
func TestARepairLeavesNoDamageForATransferToInstall(t *testing.T) {
	t.Parallel()
	h := newHistory(1).fill(0, 100)
	n := newNode(t, h).merge(h.last())
	donor := mustOpen(t, h, n.disk.Clone()).follow(h.churn(2, 100).last())
	n.fetchOne(donor, donor.applied)
	n.rot(1)
	if n.scrub(); n.manager.Totals.Repairs == 0 {
		t.Fatal("nothing was repaired")
	}
	n.fetch(donor, donor.applied)
	n.install()
	n.reopened().verify()
}

// fillDeltasRoom adds deltas until one has had to wait for a merge.
func (n *node) fillDeltasRoom() {
	for clear(n.reached); n.reached["made a delta wait for a merge"] == 0; {
		n.applyLargeDelta()
		n.cut(false)
	}
}

// Commands go on all the while, and merges get a step only when a delta waits for them.
func TestRotIsRepairedWhileDeltasFillTheirRoom(t *testing.T) {
	t.Parallel()
	for _, chunk := range []int{0, 100, 255} {
		n := newLargeNode(t)
		n.fillDeltasRoom()
		n.rot(chunk)
		n.repairUnderLoad()
	}
}

// repairUnderLoad requires damage to be repaired, and the state to be right after a power cut.
func (n *node) repairUnderLoad() {
	for cuts := 0; n.working() && (n.manager.Totals.Repairs == 0 || n.manager.scrub.hurryFor > 0); cuts++ {
		if cuts > 2000 {
			n.t.Fatalf("the repair does not end: %v", n.reached)
		}
		n.history.write(n.history.Perm(largeKeys)[:largeDeltaKeys/4]...)
		n.apply()
		n.cut(false)
		n.stepWhile(func() bool {
			return n.manager.scrub.copying != nil && !n.manager.Pressed() || n.manager.scrub.checking != nil
		})
	}
	n.verify()
	h := n.history.write()
	if n.reopened().merge(h.last()).View().Merged != newNode(n.t, h).merge(h.last()).View().Merged {
		n.t.Error("the repaired state has another digest")
	}
}

func TestAMergeThatPassesRotLeavesItDamagedAndClaimsNoDigest(t *testing.T) {
	t.Parallel()
	n := newLargeNode(t)
	before := n.View().Merged
	n.applyLargeDelta()
	n.cut(false)
	n.rot(7)
	m := newMerge(n.View(), n.View().Head)
	for m.passesRot = true; !m.committed; {
		check(t, m.step(n.NewReader(), usualStepBytes))
	}
	if _, err := open(t, n.history, n.disk); !errors.Is(err, ErrDamaged) || n.View().Merged != before {
		t.Errorf("a start gives %v, and the merged checkpoint went from %v to %v", err, before, n.View().Merged)
	}
}

// badSector fails the reads of one byte, until that is written again.
type badSector struct {
	disk.File
	at int64
}

func (f *badSector) touches(p []byte, offset int64) bool {
	return offset <= f.at && f.at < offset+int64(len(p))
}

func (f *badSector) ReadAt(p []byte, offset int64) (int, error) {
	if f.touches(p, offset) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

func (f *badSector) WriteAt(p []byte, offset int64) (int, error) {
	if f.touches(p, offset) {
		f.at = -1
	}
	return f.File.WriteAt(p, offset)
}

func newFullLoneNode(t *testing.T) *node {
	n := newLargeNode(t)
	n.manager.OnlyCopy = func() bool { return true }
	n.fillDeltasRoom()
	return n
}

func TestAReadErrorIsRepairedWhileDeltasFillTheirRoom(t *testing.T) {
	t.Parallel()
	for _, chunk := range []int{0, 100, 255} {
		n := newFullLoneNode(t)
		found, _ := n.View().current.between(nil, chunk, 0, n.View().Head.ID)
		image := found[len(found)-1]
		n.file = &badSector{n.file, image.extents.after(image.offset(chunk))[0].offset}
		if n.repairUnderLoad(); n.reached["merged past rot"] == 0 {
			t.Errorf("chunk %d: no merge had to pass it", chunk)
		}
	}
}

func TestAFileThatIsCutShortIsRepairedWhileDeltasFillTheirRoom(t *testing.T) {
	t.Parallel()
	n := newFullLoneNode(t)
	check(t, n.file.Truncate(0))
	n.repairUnderLoad()
}

// A storage network that is down for a while gives the same error as a bad sector.
func TestALoneReplicaWaitsForAFileThatCannotBeReadAndDestroysNothing(t *testing.T) {
	t.Parallel()
	n := newFullLoneNode(t)
	n.disk.FailReads(dataName, syscall.EIO)
	for i := 0; i < 100 && !n.manager.Saving(); i++ {
		n.applyLargeDelta()
		n.manager.Cut(n.applied, []byte("cover"), false, 1, 2)
		until := n.now + 4*rereadFor
		n.stepWhile(func() bool { return n.manager.Saving() && n.now < until })
	}
	if !n.working() || !n.manager.Saving() {
		t.Fatalf("it does not wait: %v, %v", n.err, n.manager.Trouble())
	}
	n.disk.FailReads(dataName, nil)
	n.stepWhile(n.manager.Saving)
	n.verify()
	n.reopened().verify()
}

// One chunk is many times what a repair usually writes at once. Nothing is written after the rot, so
// only the repair itself can make room for that. It is tried with the deltas at every stage of filling theirs.
func TestALargeChunkIsRepairedInAnIdleStore(t *testing.T) {
	t.Parallel()
	const chunk, largeKeys = 3, 120
	var keys []int
	for i, m := 0, quota.NewMachine(machineConfig); len(keys) < largeKeys; i++ {
		if m.ChunkOf(&entry.Entry{Kind: record.KindCounter, Key: keyName(i)}) == chunk {
			keys = append(keys, i)
		}
	}
	for cuts := range 24 {
		h := newHistory(1).fill(0, 200)
		for some := range slices.Chunk(keys, 30) {
			h.write(some...)
		}
		n := newNode(t, h).merge(h.last()).follow(h.churn(cuts, 200).last())
		n.rot(chunk)
		if n.scrub(); n.manager.Totals.Repairs == 0 {
			t.Errorf("after %d cuts nothing was repaired", cuts)
		}
		n.verify()
		n.reopened().verify()
	}
}

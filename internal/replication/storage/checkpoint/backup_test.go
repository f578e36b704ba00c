package checkpoint

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
)

func backupOf(t testing.TB, n *node) []byte {
	var out bytes.Buffer
	check(t, n.Salvage(&out))
	return out.Bytes()[len(BackupMagic):]
}

func readBackup(data []byte) (cut Cut, chunks [][]byte, digest uint64, err error) {
	digest, err = ReadBackup(bytes.NewReader(data), func(c Cut, _ int) error { cut = c; return nil }, func(entries []byte) error {
		chunks = append(chunks, slices.Clone(entries))
		return nil
	})
	return cut, chunks, digest, err
}

func TestABackupRestoresToTheDigestOfAMerge(t *testing.T) {
	t.Parallel()
	h := newHistory(1).fill(0, 200).churn(3, 200)
	cut, chunks, digest, err := readBackup(backupOf(t, newNode(t, h).follow(h.last())))
	check(t, err)
	n := newNode(t, h)
	check(t, n.Restore(cut, func(chunk int) []byte { return chunks[chunk] }))
	n = n.reopened()
	want := newNode(t, h).merge(h.last()).View().Merged
	if n.verify(); n.View().Merged != want || digest != want.Digest {
		t.Errorf("the backup has digest %x, the restored store %x, and a merge %x", digest, n.View().Merged, want)
	}
}

// backUp follows the next merge to a cut after the given one. The manager gets
// a step, and then meanwhile is called, whenever the backup has to wait.
func (n *node) backUp(w io.Writer, after uint64, meanwhile func()) error {
	later := func() (Progress, error) {
		n.step()
		meanwhile()
		return n.manager.Progress(after), nil
	}
	n.stepWhile(func() bool { return n.manager.Progress(after).Chunks == 0 })
	return n.Backup(w, n.manager.Progress(after), later, func() error { return nil })
}

// requireState fails unless a backup is whole, and has the digest of another store's merge to a cut after the given one.
func (n *node) requireState(backup []byte, after uint64) {
	n.t.Helper()
	cut, _, digest, err := readBackup(backup[len(BackupMagic):])
	check(n.t, err)
	if want := newNode(n.t, n.history).merge(cut.ID).View().Merged; cut.ID <= after || want.Digest != digest {
		n.t.Fatalf("the backup after cut %d is of cut %d with digest %x, and a merge gives %x", after, cut.ID, digest, want)
	}
}

// checkpoint saves a checkpoint with some new changes, and returns the cut before it.
func (n *node) checkpoint(keys int) (after uint64) {
	n.history.churn(1, keys)
	n.apply()
	n.cut(true)
	return n.applied - 1
}

// watchedBuffer calls wrote after each write.
type watchedBuffer struct {
	buffer bytes.Buffer
	wrote  func()
}

func (w *watchedBuffer) Write(p []byte) (int, error) {
	defer w.wrote()
	return w.buffer.Write(p)
}

// Deltas go on meanwhile. A backup that waited for whole images would send in bursts.
func TestABackupFollowsItsMergeChunkByChunk(t *testing.T) {
	t.Parallel()
	n := newLargeNode(t)
	after := n.checkpoint(largeKeys)
	var steps, records, mostRecords int
	out := &watchedBuffer{wrote: func() { records++ }}
	n.manager.BytesPerSecond = 0 // so each step is the shortest
	n.manager.Await(after)
	check(t, n.backUp(out, after, func() {
		if m := n.manager.merge; m != nil && steps > 0 && len(m.digests) < n.Chunks/2 {
			mostRecords = max(mostRecords, records)
		}
		if steps, records = steps+1, 0; steps%100 == 0 {
			n.follow(n.history.churn(1, largeKeys).last())
		}
	}))
	n.requireState(out.buffer.Bytes(), after)
	if first := n.View().current.without(func(s *segment) bool { return !s.isImage() })[0]; mostRecords == 0 || mostRecords > first.end/3 {
		t.Errorf("it sent %d chunks after one step, and an image has %d", mostRecords, first.end)
	}
}

// The store goes on inside its bound while a reader dawdles.
func TestASlowBackupFailsAndHoldsNothingUp(t *testing.T) {
	t.Parallel()
	h := newHistory(1).fill(0, fullKeys)
	n := newNode(t, h).merge(h.last())
	out := &watchedBuffer{wrote: func() { n.follow(h.churn(2, fullKeys).last()) }}
	err := n.backUp(out, n.checkpoint(fullKeys), func() {})
	if n.verify(); err != ErrGone {
		t.Errorf("the backup gave %v", err)
	}
}

// A repair writes images beyond the checkpoint, so that no merge can go there any
// more. An older checkpoint must not take its place, whenever the repair comes.
func TestABackupThatRacesARepairIsNewEnoughOrFails(t *testing.T) {
	t.Parallel()
	h := newHistory(1).fill(0, 100)
	before := newNode(t, h).merge(h.last())
	after := before.checkpoint(100)
	h.churn(2, 100)
	repair := func(n *node) {
		n.follow(after + 2)
		n.manager.Suspect(&Damage{})
		n.stepWhile(func() bool {
			if n.manager.Pressed() {
				n.cut(false)
			}
			return n.manager.scrub.hurryFor > 0
		})
	}

	n := mustOpen(t, h, before.disk.Clone())
	repair(n)
	if p := n.manager.Progress(after); p.Cut.ID != 0 || n.manager.Status().Active {
		t.Fatalf("after an early repair, cut %d is on offer, or a merge seems due: %+v", p.Cut.ID, n.manager.Status())
	}
	var whole bytes.Buffer
	n.apply()
	n.cut(true)
	check(t, n.backUp(&whole, after, func() {}))
	n.requireState(whole.Bytes(), after)

	outcomes := map[error]int{}
	for repairAt := 0; repairAt < n.Chunks+8; repairAt += 4 {
		n, writes := mustOpen(t, h, before.disk.Clone()), 0
		out := &watchedBuffer{wrote: func() {
			if writes++; writes == repairAt+1 {
				repair(n)
			}
		}}
		err := n.backUp(out, after, func() {})
		if outcomes[err]++; err == nil {
			n.requireState(out.buffer.Bytes(), after)
		}
		n.verify()
	}
	if len(outcomes) != 2 || outcomes[nil] == 0 || outcomes[ErrGone] == 0 {
		t.Errorf("the backups gave %v", outcomes)
	}
}

func TestABackupSendsNoRot(t *testing.T) {
	t.Parallel()
	h := newHistory(1).fill(0, 100)
	n := newNode(t, h).merge(h.last())
	n.rot(5)
	if err := n.backUp(io.Discard, 0, func() {}); !errors.Is(err, ErrDamaged) {
		t.Errorf("the backup gave %v", err)
	}
}

func TestAnyChangeToABackupIsFound(t *testing.T) {
	t.Parallel()
	whole := backupOf(t, newNode(t, newHistory(1).write(1, 2, 3)).follow(1))
	for i := range whole {
		flipped := slices.Clone(whole)
		flipped[i] ^= 1 << (i % 8)
		for _, data := range [][]byte{flipped, whole[:i], append(slices.Clone(whole), whole[i:]...)} {
			if _, _, _, err := readBackup(data); !errors.Is(err, ErrDamaged) {
				t.Fatalf("a change at byte %d gives %v", i, err)
			}
		}
	}
}

// The chunk has the right checksums around it, so that the fuzzer gets beyond them.
func FuzzBackup(f *testing.F) {
	h := newHistory(1).write(1, 2, 3)
	whole := backupOf(f, newNode(f, h).follow(1))
	cut, chunks, _, _ := readBackup(whole)
	f.Add(whole, slices.Concat(chunks...))
	f.Fuzz(func(t *testing.T, data, chunk []byte) {
		_, _, _, _ = readBackup(data)
		var out bytes.Buffer
		b, err := BeginBackup(&out, cut, 1)
		check(t, errors.Join(err, b.record(func(dst []byte) []byte { return Compress(dst, chunk) }), b.End(0)))
		_, _ = io.CopyN(io.Discard, &out, int64(len(BackupMagic)))
		_, _, _, _ = readBackup(out.Bytes())
		if n := newNode(t, h); n.Restore(cut, func(i int) []byte { return chunk[:len(chunk)*max(1-i, 0)] }) == nil {
			_, _ = open(t, h, n.disk)
		}
	})
}

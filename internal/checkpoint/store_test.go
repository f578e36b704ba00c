package checkpoint

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/tallyhouse/tallyhouse/internal/disk"
)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func seeded(seed int) *rand.Rand { return rand.New(rand.NewPCG(uint64(seed), 0)) }

func noise(seed, n int) []byte {
	p := make([]byte, n)
	rand.NewChaCha8([32]byte{byte(seed)}).Read(p)
	return p
}

type state struct {
	Manifest
	chunks [][]byte
}

func stateOf(id uint64, chunks ...[]byte) state {
	s := state{Manifest{ID: id, Cover: fmt.Append(nil, "cover ", id)}, chunks}
	for _, chunk := range chunks {
		s.Digests = append(s.Digests, xxh3.Hash(chunk))
	}
	return s
}

// sample has chunks that do and do not compress, an empty one, and a size that
// goes up and down with id.
func sample(id uint64) state {
	return stateOf(id, noise(int(id), 100), nil, bytes.Repeat(fmt.Append(nil, "key", id), 300), noise(int(id), 50+int(id%3)*250))
}

func (s state) save(store *Store) error {
	w, err := store.Begin(s.ID)
	for i := len(s.chunks) - 1; i >= 0 && err == nil; i-- {
		err = w.Add(i, s.Digests[i], s.chunks[i])
	}
	if err == nil {
		_, err = w.Commit(s.Manifest, 10*s.ID)
	}
	return err
}

// compare returns the error of a read, or one of its own if snapshot is not s.
func (s state) compare(snapshot *Snapshot) error {
	if snapshot == nil || !reflect.DeepEqual(snapshot.Manifest, s.Manifest) || snapshot.LogStart != 10*s.ID ||
		snapshot.RawBytes != int64(len(bytes.Join(s.chunks, nil))) {
		return fmt.Errorf("want snapshot %d, got %+v", s.ID, snapshot)
	}
	for i, want := range s.chunks {
		packed, err := snapshot.Packed(i)
		if err != nil {
			return err
		}
		if got, err := Unpack(nil, packed); err != nil || !bytes.Equal(got, want) {
			return fmt.Errorf("chunk %d of snapshot %d is wrong: %v", i, s.ID, err)
		}
	}
	return nil
}

func storeWith(ids ...uint64) (*disk.Memory, *Store) {
	folder := disk.NewMemory()
	store := must(Open(folder))
	for _, id := range ids {
		check(sample(id).save(store))
	}
	return folder, store
}

func TestOlderSnapshotLastsUntilTheNextBegins(t *testing.T) {
	folder, store := storeWith(1, 2, 3)
	store.Close()
	store = must(Open(folder))
	older := store.Find(2)
	check(errors.Join(sample(3).compare(store.Newest()), sample(2).compare(older)))
	first := must(store.Begin(4))
	if _, err := older.Packed(0); err != ErrGone || store.Find(2) != nil || store.Find(1) != nil {
		t.Fatalf("the older snapshot is still offered: %v", err)
	}
	must(store.Begin(5))
	if err := first.Add(0, 1, nil); err != ErrAbandoned {
		t.Fatalf("an abandoned writer: %v", err)
	}
	check(sample(3).compare(store.Find(3)))
	for _, index := range []int{-1, 4} {
		if _, err := store.Newest().Packed(index); err == nil || errors.Is(err, ErrDamaged) {
			t.Fatalf("chunk %d: %v", index, err)
		}
	}
}

// saveUpTo goes on from the newest snapshot, and returns the last id committed.
func saveUpTo(t *testing.T, folder disk.Folder, committed, last uint64) uint64 {
	store, err := Open(folder)
	if err == nil && (store.Newest() != nil || committed > 0) {
		if store.Find(committed+1) != nil { // The commit that was in doubt.
			committed++
		}
		err = sample(committed).compare(store.Newest())
		if older := store.Find(committed - 1); older != nil && err == nil {
			err = sample(committed - 1).compare(older)
		}
	}
	for err == nil && committed < last {
		if err = sample(committed + 1).save(store); err == nil {
			committed++
		}
	}
	if err != nil && !errors.Is(err, disk.ErrCrashed) {
		t.Fatal(err)
	}
	return committed
}

func TestCrashAtEveryOperation(t *testing.T) {
	for ops, failed := 1, true; failed; ops++ {
		for seed := range 25 {
			folder, rng := disk.NewMemory(), seeded(1000*ops+seed)
			folder.FailAfter(ops)
			committed := saveUpTo(t, folder, 0, 4)
			failed = folder.Failed()
			for range 3 {
				if rng.IntN(2) == 0 {
					folder.Kill()
				} else {
					folder.Crash(rng)
				}
				folder.FailAfter(1 + rng.IntN(20))
				committed = saveUpTo(t, folder, committed, committed+1)
			}
			folder.Crash(rng)
			saveUpTo(t, folder, saveUpTo(t, folder, committed, committed+2), 0)
		}
	}
}

func TestTransferResumesAfterARestart(t *testing.T) {
	big := stateOf(9, noise(1, pieceBytes), noise(2, 1000), noise(3, pieceBytes+1000), noise(4, 10))
	_, donor := storeWith()
	check(big.save(donor))
	fetch := func(w *Writer, index int) {
		check(w.AddPacked(index, big.Digests[index], must(donor.Newest().Packed(index))))
	}

	folder, store := storeWith(1, 2)
	w := must(store.Begin(9))
	for _, index := range []int{1, 0, 2} {
		fetch(w, index)
	}
	for seed := range 10 {
		after := folder.Clone()
		after.Crash(seeded(seed))
		store := must(Open(after))
		w := must(store.Begin(9))
		for index := range big.chunks {
			digest, has := w.Has(index)
			if has && (index == 3 || digest != big.Digests[index]) || !has && index < 2 {
				t.Fatalf("seed %d: has chunk %d: %t", seed, index, has)
			}
			fetch(w, index)
		}
		check(big.compare(must(w.Commit(big.Manifest, 90))))
		if store.catalog.Slots[0].Index.Offset != donor.catalog.Slots[0].Index.Offset {
			t.Fatalf("seed %d: a chunk was saved twice", seed)
		}
	}
}

func TestLeftoversOfOtherSnapshotsAreNotResumed(t *testing.T) {
	_, store := storeWith(1, 2)
	must(store.Begin(3))
	if _, has := must(store.Begin(3)).Has(3); has {
		t.Fatal("took a chunk of snapshot 1 for one of 3")
	}
}

func TestCommitNeedsEveryChunkWithItsDigest(t *testing.T) {
	folder, store := storeWith()
	s := stateOf(1, []byte("a"), []byte("b"))
	w := must(store.Begin(1))
	for _, add := range []func(){
		func() { check(w.Add(0, s.Digests[0], s.chunks[0])) },
		func() { check(w.Add(1, 666, []byte("diverged"))) },
	} {
		add()
		if _, err := w.Commit(s.Manifest, 10); err == nil || store.Newest() != nil {
			t.Fatal("committed an incomplete snapshot")
		}
	}
	check(w.Add(1, s.Digests[1], s.chunks[1]))
	must(w.Commit(s.Manifest, 10))
	check(s.compare(must(Open(folder)).Newest()))
}

func TestOverheadIsABound(t *testing.T) {
	for _, count := range []int{0, 1, 8, 1000} {
		folder, store := storeWith()
		chunks := make([][]byte, count)
		for i := range chunks {
			chunks[i] = noise(i, 70)
		}
		s := stateOf(1, chunks...)
		check(s.save(store))
		if bound := int64(70*count+len(s.Cover)) + Overhead(count); folder.PeakBytes() > bound {
			t.Errorf("%d chunks peak at %d bytes, above %d", count, folder.PeakBytes(), bound)
		}
		if want := folder.Bytes() - catalogBytes - disk.CheckedOverhead; store.Bytes() != want {
			t.Errorf("the store claims %d bytes and has %d", store.Bytes(), want)
		}
	}
}

func TestSlotsShrinkWithTheState(t *testing.T) {
	folder, store := storeWith()
	for id, size := range []int{100_000, 100_000, 100, 100} {
		check(stateOf(uint64(id), noise(id, size)).save(store))
	}
	if folder.Bytes() > 1000 || store.Bytes() > 1000 {
		t.Fatalf("%d bytes are left", folder.Bytes())
	}
}

func TestReadersRaceTheReuseOfRealSlots(t *testing.T) {
	folder := must(disk.OpenOS(t.TempDir()))
	defer folder.Close()
	store := must(Open(folder))
	defer store.Close()
	check(sample(1).save(store))
	var done atomic.Bool
	var reader sync.WaitGroup
	reader.Go(func() {
		for snapshot := store.Newest(); !done.Load(); {
			if err := sample(snapshot.ID).compare(snapshot); err == ErrGone {
				snapshot = store.Newest()
			} else {
				check(err)
			}
		}
	})
	for id := range uint64(30) {
		check(sample(2 + id).save(store))
	}
	done.Store(true)
	reader.Wait()
}

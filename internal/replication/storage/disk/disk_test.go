package disk_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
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

// contents maps each file's name to its bytes.
func contents(f disk.Folder) map[string]string {
	all := map[string]string{}
	for _, name := range must(f.List()) {
		file := must(f.Open(name))
		all[name] = string(must(io.ReadAll(io.NewSectionReader(file, 0, must(file.Size())))))
		file.Close()
	}
	return all
}

func TestFolderIsLockedUntilClosed(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "not", "there")
	first := must(disk.OpenOS(dir))
	if _, err := disk.OpenOS(dir); !errors.Is(err, disk.ErrInUse) {
		t.Fatalf("second open: %v", err)
	}
	if names := must(first.List()); len(names) != 0 {
		t.Fatalf("a new folder lists %q", names)
	}
	check(first.Close())
	check(must(disk.OpenOS(dir)).Close())
}

// What the simulator shows is worth only as much as the fake's likeness.
func TestMemoryBehavesLikeOS(t *testing.T) {
	real := must(disk.OpenOS(t.TempDir()))
	defer real.Close()
	rapid.Check(t, func(t *rapid.T) {
		check(disk.RemoveAll(real, func(string) bool { return true }))
		fake := disktest.NewMemory()
		for range 20 {
			do := drawOperation(t)
			realErr, fakeErr := do(real), do(fake)
			if (realErr == nil) != (fakeErr == nil) || errors.Is(realErr, fs.ErrNotExist) != errors.Is(fakeErr, fs.ErrNotExist) {
				t.Fatalf("real: %v, fake: %v", realErr, fakeErr)
			}
			var size int64
			want, got := contents(real), contents(fake)
			for name, data := range want {
				if size += int64(len(data)); got[name] != data {
					t.Fatalf("%s differs", name)
				}
			}
			if !slices.Equal(must(real.List()), must(fake.List())) || fake.Bytes() != size || fake.PeakBytes() < size {
				t.Fatalf("fake has %q in %d bytes, real %q in %d", must(fake.List()), fake.Bytes(), must(real.List()), size)
			}
		}
	})
}

func drawOperation(t *rapid.T) func(disk.Folder) error {
	names := rapid.SampledFrom([]string{"a", "b", "c"})
	name, other := names.Draw(t, "name"), names.Draw(t, "other")
	offset, data := rapid.Int64Range(0, 2000).Draw(t, "offset"), rapid.SliceOfN(rapid.Byte(), 1, 50).Draw(t, "data")
	kind := rapid.SampledFrom([]string{"create", "write", "truncate", "rename", "remove"}).Draw(t, "kind")
	return func(f disk.Folder) error {
		open := f.Open
		switch kind {
		case "rename":
			return f.Rename(name, other)
		case "remove":
			return f.Remove(name)
		case "create":
			open = f.Create
		}
		file, err := open(name)
		if err != nil {
			return err
		}
		defer file.Close()
		if kind == "truncate" {
			return file.Truncate(offset)
		}
		_, err = file.WriteAt(data, offset)
		return err
	}
}

func TestCrashLeavesEveryMixOfUnsyncedSectorsAndNothingElse(t *testing.T) {
	m := disktest.NewMemory()
	check(disk.WriteSynced(m, "f", bytes.Repeat([]byte("o"), 4*disk.SectorBytes)))
	check(m.Sync())
	must(must(m.Open("f")).WriteAt(bytes.Repeat([]byte("n"), 3*disk.SectorBytes), 0))
	m.Kill() // which must not make anything durable
	mixes := map[string]bool{}
	for seed := range 300 {
		clone, twin := m.Clone(), m.Clone()
		clone.Crash(seeded(seed))
		twin.Crash(seeded(seed))
		data := contents(clone)["f"]
		if data != contents(twin)["f"] {
			t.Fatal("one seed gave two results")
		}
		mixes[data] = true
		for sector := range slices.Chunk([]byte(data), disk.SectorBytes) {
			if bytes.Count(sector, sector[:1]) != disk.SectorBytes || data[3*disk.SectorBytes] != 'o' {
				t.Fatalf("seed %d tore a sector, or lost a synced one", seed)
			}
		}
	}
	if len(mixes) != 8 {
		t.Fatalf("saw %d of the 8 mixes", len(mixes))
	}
}

func TestCrashReordersUnsyncedNames(t *testing.T) {
	m := disktest.NewMemory()
	check(disk.WriteSynced(m, "a", nil))
	check(disk.WriteSynced(m, "b", nil))
	check(m.Sync())
	check(m.Rename("a", "c"))
	check(m.Remove("b"))
	check(disk.WriteSynced(m, "d", nil))
	outcomes := map[[3]string]bool{}
	for seed := range 300 {
		clone := m.Clone()
		clone.Crash(seeded(seed))
		var names [3]string
		copy(names[:], must(clone.List()))
		outcomes[names] = true
	}
	if len(outcomes) != 8 {
		t.Fatalf("saw %d of the 8 outcomes: %v", len(outcomes), outcomes)
	}
}

func TestFailAfterLastsUntilTheNextLife(t *testing.T) {
	m := disktest.NewMemory()
	file := must(m.Create("f"))
	m.FailAfter(2)
	must(file.WriteAt([]byte("x"), 0))
	if m.Failed() || file.Sync() != disktest.ErrCrashed || m.Remove("f") != disktest.ErrCrashed || !m.Failed() {
		t.Fatal("the second operation and all after it should fail")
	}
	m.Kill()
	if file.Sync() != disktest.ErrCrashed || must(m.Open("f")).Sync() != nil || contents(m)["f"] != "x" {
		t.Fatal("old handles should be dead, and new ones see what was written")
	}
}

func TestWriteAtomicLeavesTheOldOrTheNew(t *testing.T) {
	before, after := bytes.Repeat([]byte("old"), 400), bytes.Repeat([]byte("new!"), 400)
	for seed := range 1000 {
		m := disktest.NewMemory()
		check(disk.WriteAtomic(m, "f", before))
		m.FailAfter(1 + seed%7)
		err := disk.WriteAtomic(m, "f", after)
		m.Crash(seeded(seed))
		if got := must(disk.ReadChecked(m, "f")); !bytes.Equal(got, after) && (err == nil || !bytes.Equal(got, before)) {
			t.Fatalf("seed %d: read %.12q after the write returned %v", seed, got, err)
		}
	}
}

func TestReadCheckedNoticesAnyFlippedBit(t *testing.T) {
	m := disktest.NewMemory()
	if _, err := disk.ReadChecked(m, "f"); !errors.Is(err, fs.ErrNotExist) || m.Corrupt(seeded(0)) {
		t.Fatalf("an empty folder: %v", err)
	}
	check(disk.WriteAtomic(m, "f", []byte("data")))
	flipped := map[string]bool{}
	for seed := 0; len(flipped) < 8*int(m.Bytes()); seed++ {
		clone := m.Clone()
		clone.Corrupt(seeded(seed))
		clone.Crash(seeded(seed)) // which must not undo it
		flipped[contents(clone)["f"]] = true
		if _, err := disk.ReadChecked(clone, "f"); !errors.Is(err, disk.ErrDamaged) {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestAFailedSyncIsNotMadeGoodByTheNext(t *testing.T) {
	m := disktest.NewMemory()
	m.AbandonOnFailedSync()
	file := must(m.Create("f"))
	check(m.Sync())
	must(file.WriteAt([]byte("lost, lost"), 0))
	m.FailAfter(1)
	if file.Sync() == nil {
		t.Fatal("the sync did not fail")
	}
	m.Kill()

	file = must(m.Open("f"))
	must(file.WriteAt([]byte("kept"), 6))
	check(file.Sync())
	expect := func(want string) {
		t.Helper()
		got := make([]byte, len(want))
		if check(disk.ReadFull(must(m.Open("f")), got, 0)); string(got) != want {
			t.Errorf("read %q, want %q", got, want)
		}
	}
	expect("lost, kept")
	m.Crash(seeded(1))
	expect("\x00\x00\x00\x00\x00\x00kept")
}

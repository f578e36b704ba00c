package wal

import (
	"errors"
	"math"
	"syscall"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
)

// usedLog has been round its ring, and holds a released file, groups that span
// files, an empty group, and a spare file with old contents.
func usedLog() *model {
	m := newModel(1, Options{FileBytes: 512, MaxBytes: 5 * 512})
	check(m.open())
	for range 12 {
		m.release(len(m.entries))
		check(m.write(noise(m.rng, 300)))
	}
	for _, size := range []int{0, 600, 5, 90} {
		check(m.write(noise(m.rng, size)))
	}
	check(m.log.Space.Prepare())
	m.disk.Kill()
	return m
}

func TestAnyHarmIsHarmlessOrReported(t *testing.T) {
	m := usedLog()
	reported, harmless := 0, 0
	for harm, folder := range disktest.Harms(t, m.disk) {
		_, got, end, err := replay(folder, m.options, m.from)
		switch {
		case errors.Is(err, ErrDamaged):
			reported++
		case err == nil && end == m.end && sameEntries(got, m.entries):
			harmless++
		default:
			t.Fatalf("%s: replayed %d of %d groups: %v", harm, len(got), len(m.entries), err)
		}
	}
	if reported < 8*995 || harmless == 0 {
		t.Fatalf("%d harms were reported and %d harmless", reported, harmless)
	}
}

func TestDamageAfterAPowerCut(t *testing.T) {
	m := usedLog()
	check(m.open())
	check(m.write(noise(m.rng, 400))) // which is too long for the tail file to hold
	for seed := range 3000 {
		folder := m.disk.Clone()
		folder.Crash(seeded(seed))
		folder.Corrupt(seeded(-seed))
		_, got, _, err := replay(folder, m.options, m.from)
		if !errors.Is(err, ErrDamaged) && (err != nil || !sameEntries(got, m.entries)) {
			t.Fatalf("seed %d: replayed %d of %d groups: %v", seed, len(got), len(m.entries), err)
		}
	}
}

// The power goes at each step of the next write, garbles what it likes, and a bit flips as well.
func TestRotBesideAGarbledWriteNeverShortensTheLog(t *testing.T) {
	reported := 0
	for seed := range 4000 {
		m := newGarblingModel(seed, paged)
		check(m.open())
		for range 1 + m.rng.IntN(3) {
			check(m.write(noise(m.rng, m.rng.IntN(2*pageBytes))))
		}
		m.disk.FailAfter(1 + m.rng.IntN(5))
		m.write(noise(m.rng, m.rng.IntN(2*pageBytes)))
		m.disk.Crash(m.rng)
		m.disk.Corrupt(m.rng)
		if err := m.open(); errors.Is(err, ErrDamaged) {
			reported++
		} else if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	if reported == 0 {
		t.Fatal("no flipped bit did any harm")
	}
}

func TestLosingTheEndOfTheRingIsDamage(t *testing.T) {
	m := newModel(1, paged)
	check(m.open())
	for range 3 {
		check(m.write(noise(m.rng, pageBytes)))
	}
	last := m.entries[2].at
	must(must(m.disk.Open(fileName(0))).WriteAt(make([]byte, Position(paged.FileBytes)-last), int64(last)))
	if err := m.open(); !errors.Is(err, ErrDamaged) {
		t.Fatal(err)
	}
}

func TestAnOldTailFileHidesNoGroup(t *testing.T) {
	for later := range 4 {
		m := newModel(1, small)
		check(m.open())
		check(m.write(noise(m.rng, 100)))
		old, file := make([]byte, small.FileBytes), must(m.disk.Open(tailName))
		must(file.ReadAt(old, 0))
		for range later {
			check(m.write(noise(m.rng, 700)))
		}
		must(file.WriteAt(old, 0))
		if err := m.open(); err != nil {
			t.Fatalf("with %d later groups: %v", later, err)
		}
	}
}

func TestRotBehindAnOldTailFileIsDamage(t *testing.T) {
	for _, rotten := range []int{1, 2} {
		for _, offset := range []int64{0, 8, 12, headerBytes + 50} {
			m := newModel(1, paged)
			check(m.open())
			check(m.write(noise(m.rng, 100)))
			old, file := make([]byte, pageBytes), must(m.disk.Open(tailName))
			must(file.ReadAt(old, 0))
			for range 3 {
				check(m.write(noise(m.rng, 700)))
			}
			must(file.WriteAt(old, 0))
			ring, b, at := must(m.disk.Open(fileName(0))), []byte{0}, int64(m.entries[rotten].at)+offset
			must(ring.ReadAt(b, at))
			must(ring.WriteAt([]byte{b[0] ^ 1}, at))
			if _, got, _, err := replay(m.disk, paged, 0); !errors.Is(err, ErrDamaged) {
				t.Errorf("with rot at byte %d of group %d, a start finds %d groups of 4, and %v", offset, rotten, len(got), err)
			}
		}
	}
}

// badSector is a folder in which one sector cannot be read until it is written, as a drive may leave it.
type badSector struct {
	disk.Folder
	name   string
	offset int64
}

type fileWithBadSector struct {
	disk.File
	bad *badSector
}

func (b *badSector) Open(name string) (disk.File, error) {
	file, err := b.Folder.Open(name)
	if name == b.name && err == nil {
		return fileWithBadSector{file, b}, nil
	}
	return file, err
}

func (f fileWithBadSector) ReadAt(p []byte, offset int64) (int, error) {
	if offset < f.bad.offset+pageBytes && offset+int64(len(p)) > f.bad.offset {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

func (f fileWithBadSector) WriteAt(p []byte, offset int64) (int, error) {
	if offset <= f.bad.offset && offset+int64(len(p)) >= f.bad.offset+pageBytes {
		f.bad.offset = math.MinInt32
	}
	return f.File.WriteAt(p, offset)
}

func TestASectorThatAPowerCutLeftUnreadableCostsNothing(t *testing.T) {
	m := newModel(1, paged)
	check(m.open())
	check(m.write(noise(m.rng, pageBytes+100)))
	for _, bad := range []badSector{{name: tailName}, {name: fileName(0), offset: pageBytes}, {name: fileName(0), offset: 2 * pageBytes}} {
		bad.Folder = m.disk.Clone()
		if _, got, _, err := replay(&bad, paged, 0); err != nil || !sameEntries(got, m.entries) {
			t.Errorf("without byte %d of %s, replayed %d groups: %v", bad.offset, bad.name, len(got), err)
		}
	}
}

func TestReplaySealsDurably(t *testing.T) {
	for seed := range 50 {
		m := newModel(seed, paged)
		check(m.open())
		check(m.write(nil))
		m.disk.FailAfter(3) // The group reaches the ring, and the tail file never hears of it.
		m.write(noise(m.rng, pageBytes))
		m.disk.Crash(m.rng)
		check(m.open())
		m.disk.Crash(m.rng)
		must(must(m.disk.Open(fileName(0))).WriteAt([]byte("rot"), 2*headerBytes))
		if err := m.open(); !errors.Is(err, ErrDamaged) {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestLosingTheLastFilesIsDamage(t *testing.T) {
	for _, groupBytes := range []int{1024 - headerBytes, 700} { // ending with a file, and across files
		m := newModel(1, small)
		check(m.open())
		for range 4 {
			check(m.write(noise(m.rng, groupBytes)))
		}
		for start := m.end / 1024 * 1024; start > 0; start -= 1024 {
			check(m.disk.Remove(fileName(start)))
			if err := m.open(); !errors.Is(err, ErrDamaged) {
				t.Fatalf("groups of %d bytes, without the files from %d: %v", groupBytes, start, err)
			}
		}
	}
}

func TestLostWriteIsDamage(t *testing.T) {
	m := newModel(1, small)
	check(m.open())
	check(m.write([]byte("first")))
	sector := make([]byte, disk.SectorBytes)
	file := must(m.disk.Open(fileName(0)))
	must(file.ReadAt(sector, 0))
	check(m.write(noise(m.rng, 1200)))
	must(file.WriteAt(sector, 0)) // The disk forgets, and the first group's seal is back.
	if err := m.open(); !errors.Is(err, ErrDamaged) {
		t.Fatal(err)
	}
}

func TestMissingLogIsDamage(t *testing.T) {
	m := usedLog()
	if _, _, _, err := replay(disktest.NewMemory(), small, m.from); !errors.Is(err, ErrDamaged) {
		t.Errorf("an empty folder: %v", err)
	}
	for _, from := range []Position{0, m.end + 1<<20} {
		if _, _, _, err := replay(m.disk.Clone(), small, from); !errors.Is(err, ErrDamaged) {
			t.Errorf("from %d, outside the files: %v", from, err)
		}
	}
	check(disk.RemoveAll(m.disk, func(name string) bool { return !isSecret(name) }))
	if _, _, _, err := replay(m.disk, small, 0); !errors.Is(err, ErrDamaged) {
		t.Errorf("only the secret left: %v", err)
	}
}

func TestInterruptedEraseNeverLeavesAShorterLog(t *testing.T) {
	for seed := range 500 {
		m := newModel(seed, small)
		check(m.open())
		for range 5 {
			check(m.write(noise(m.rng, 500)))
		}
		m.disk.FailAfter(1 + seed%9)
		erased := Erase(m.disk) == nil
		m.disk.Crash(m.rng)
		_, got, _, err := replay(m.disk, small, 0)
		if erased && (err != nil || len(got) > 0) || err == nil && len(got) > 0 && !sameEntries(got, m.entries) {
			t.Fatalf("seed %d: erased: %t, replayed %d groups: %v", seed, erased, len(got), err)
		}
	}
}

// FuzzReplay harms a log in many places at once. It may never seem shorter, or different.
func FuzzReplay(f *testing.F) {
	m := usedLog()
	f.Add([]byte{}, m.from)
	f.Add([]byte{2, 0, 8, 0xff, 3, 1, 0, 0}, m.end)
	f.Fuzz(func(t *testing.T, script []byte, from uint64) {
		folder := m.disk.Clone()
		disktest.Scribble(t, folder, script)
		l, got, end, err := replay(folder, m.options, m.from)
		if len(got) > len(m.entries) || !sameEntries(got, m.entries[:len(got)]) || err == nil && len(got) < len(m.entries) || err != nil && !errors.Is(err, ErrDamaged) {
			t.Fatalf("replayed %d groups, which are not those written, or failed with %v", len(got), err)
		}
		if err != nil {
			return
		}
		if _, err := l.Read(from, end, 100, func([]byte) {}); err != nil && err != ErrGone && from >= m.from {
			t.Fatalf("reading from %d: %v", from, err)
		}
		check(l.Write(end, []byte("more")))
		if _, again, _, err := replay(folder, m.options, m.from); err != nil || len(again) != len(got)+1 {
			t.Fatalf("after one more write, %d groups became %d: %v", len(got), len(again), err)
		}
	})
}

// The group is readable after the restart, so the replica acts on it. It must
// then survive a power cut, although the kernel has forgotten that it is unwritten.
func TestAGroupReplayedAfterAFailedSyncIsDurable(t *testing.T) {
	m := newModel(1, Options{FileBytes: 8 * pageBytes, MaxBytes: 16 * pageBytes})
	check(m.open())
	check(m.write(noise(m.rng, 100)))
	m.disk.FailAfter(2) // The write passes, and its sync fails.
	if m.write(noise(m.rng, 3*pageBytes)) == nil {
		t.Fatal("the sync did not fail")
	}
	m.disk.Kill()
	if check(m.open()); len(m.entries) != 2 {
		t.Fatalf("replayed %d groups, want both", len(m.entries))
	}
	m.disk.Crash(m.rng)
	if err := m.open(); err != nil {
		t.Fatal(err)
	}
}

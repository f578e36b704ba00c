package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
)

func TestReadStopsWhereAsked(t *testing.T) {
	m := newModel(1, small)
	check(m.open())
	for range 4 {
		check(m.write(noise(m.rng, 100)))
	}
	for _, c := range []struct {
		until            Position
		maxBytes, groups int
	}{{m.end, 0, 1}, {m.end, 299, 2}, {m.end, 300, 3}, {m.entries[2].at, 1000, 2}, {1 << 60, 1000, 4}, {0, 1000, 0}} {
		groups := 0
		next, err := m.log.Read(0, c.until, c.maxBytes, func([]byte) { groups++ })
		if err != nil || groups != c.groups || next != Position(groups)*After(0, 100) {
			t.Errorf("%+v: read %d groups up to %d: %v", c, groups, next, err)
		}
	}
}

func TestReadFindsGroupsOnlyWhereTheyStart(t *testing.T) {
	m := newModel(1, small)
	check(m.open())
	// A client that knows the format, and even the position, but not the secret.
	check(m.write(appendGroup(nil, 0, headerBytes, []byte("forged"))))
	for from := Position(1); from < 2*m.end; from++ {
		_, err := m.log.Read(from, 1<<60, 1000, func(group []byte) { t.Errorf("read %q at %d", group, from) })
		if (err == ErrGone) == (from == m.end) {
			t.Errorf("from %d: %v", from, err)
		}
	}
	must(must(m.disk.Open(fileName(0))).WriteAt([]byte("!"), headerBytes+3))
	if _, err := m.log.Read(0, m.end, 1000, nil); !errors.Is(err, ErrDamaged) {
		t.Errorf("a damaged group: %v", err)
	}
}

func TestReuseInTheMiddleOfAReadIsNotDamage(t *testing.T) {
	m := newModel(1, small)
	check(m.open())
	check(m.write(noise(m.rng, 900)))
	check(m.write(noise(m.rng, 900)))
	next, err := m.log.Read(0, m.end, 900, func([]byte) {
		for range 10 {
			m.release(len(m.entries))
			check(m.write(noise(m.rng, 900)))
		}
	})
	if err != ErrGone || next != After(0, 900) {
		t.Fatalf("read up to %d: %v", next, err)
	}
}

func TestReleasedGroupsStayUntilTheRingIsAsLargeAsItShouldBe(t *testing.T) {
	for _, keep := range []int64{4 * 1024, 8 * 1024} {
		m := newModel(1, Options{FileBytes: 1024, MaxBytes: 16 * 1024})
		check(m.open())
		m.log.Space.Keep(keep)
		for m.end < 20*1024 {
			check(m.write(noise(m.rng, 100)))
			m.release(1)
			_, err := m.log.Read(0, m.end, 0, func([]byte) {})
			if (err == ErrGone) != (m.end >= Position(keep)) || m.log.Space.Bytes() > keep {
				t.Fatalf("keeping %d bytes, with %d written in a ring of %d: %v", keep, m.end, m.log.Space.Bytes(), err)
			}
		}
	}
}

func TestPreparedWriterOnlyWritesAndSyncs(t *testing.T) {
	m := newModel(1, Options{FileBytes: 2*fillBytes + 512, MaxBytes: 8 * fillBytes})
	check(m.open())
	check(m.write(nil))
	for body := noise(m.rng, 100_000); m.end < 2*Position(m.options.MaxBytes); m.release(len(m.entries)) {
		for m.log.Space.WantsPrepare() {
			before := m.disk.Bytes()
			if check(m.log.Space.Prepare()); m.disk.Bytes() > before+fillBytes {
				t.Fatalf("one step added %d bytes", m.disk.Bytes()-before)
			}
		}
		m.disk.FailAfter(7) // Two of the ring's files at most, and the tail file.
		check(m.write(body))
		m.disk.FailAfter(1 << 30)
	}
}

func TestWriterTakesOverAHalfFilledFile(t *testing.T) {
	m := newModel(1, Options{FileBytes: 2 * fillBytes, MaxBytes: 4 * fillBytes})
	check(m.open())
	check(m.log.Space.Prepare())
	check(m.write(noise(m.rng, 3*fillBytes)))
	m.disk.Crash(m.rng)
	if check(m.open()); len(m.entries) != 1 || m.disk.PeakBytes() > m.options.MaxBytes+m.besideRing() {
		t.Fatalf("%d groups, and a peak of %d bytes", len(m.entries), m.disk.PeakBytes())
	}
}

func TestOpenRefusesWhatCannotWork(t *testing.T) {
	for _, o := range []Options{{}, {FileBytes: 100, MaxBytes: 1000}, {FileBytes: 1024, MaxBytes: 2047}} {
		if _, err := Open(disktest.NewMemory(), o); err == nil {
			t.Errorf("%+v was accepted", o)
		}
	}
	m := usedLog()
	check(disk.WriteAtomic(m.disk, secretName, []byte{formatVersion + 1}))
	if _, err := Open(m.disk, small); !errors.Is(err, disk.ErrVersion) {
		t.Errorf("a later format: %v", err)
	}
}

// stamped is a group that only the given position could hold.
func stamped(at Position) []byte {
	return bytes.Repeat(binary.LittleEndian.AppendUint64(nil, at), 1+int(at/16%300))
}

func TestReadersRaceTheReuseOfRealFiles(t *testing.T) {
	folder := must(disk.OpenOS(t.TempDir()))
	defer folder.Close()
	options := Options{FileBytes: 8192, MaxBytes: 4 * 8192, Salt: 1}
	l, _, end, err := replay(folder, options, 0)
	check(err)
	var recent, read atomic.Uint64
	var done atomic.Bool
	var others sync.WaitGroup
	others.Go(func() {
		for !done.Load() {
			check(l.Space.Prepare())
		}
	})
	others.Go(func() {
		for from := Position(0); !done.Load(); {
			at := from
			_, err := l.Read(from, 1<<60, 1<<20, func(group []byte) {
				if read.Add(1); !bytes.Equal(group, stamped(at)) {
					t.Errorf("a wrong group at %d", at)
				}
				at = After(at, len(group))
			})
			if err == ErrGone {
				from = recent.Load()
			} else {
				check(err)
			}
		}
	})
	for groups := 0; groups < 300 || read.Load() == 0; groups++ {
		recent.Store(end)
		l.Space.Release(end)
		check(l.Write(end, stamped(end)))
		end = After(end, len(stamped(end)))
	}
	done.Store(true)
	others.Wait()
	check(l.Close())
	l, got, _, err := replay(folder, options, recent.Load())
	if err != nil || !sameEntries(got, []entry{{recent.Load(), stamped(recent.Load())}}) {
		t.Fatalf("replayed %d groups: %v", len(got), err)
	}
	l.Close()
}

// BenchmarkSimulatedWrite is the cost of a group to the simulator.
func BenchmarkSimulatedWrite(b *testing.B) {
	l, _, end, err := replay(disktest.NewMemory(), Options{FileBytes: 2048, MaxBytes: 16384}, 0)
	check(err)
	b.ReportAllocs()
	for group := make([]byte, 100); b.Loop(); end = After(end, len(group)) {
		l.Space.Release(end)
		check(l.Write(end, group))
	}
}

func BenchmarkReplay(b *testing.B) {
	folder := must(disk.OpenOS(b.TempDir()))
	defer folder.Close()
	options := Options{FileBytes: 16 << 20, MaxBytes: 1 << 30}
	l, _, end, err := replay(folder, options, 0)
	check(err)
	for group := noise(seeded(1), 30_000); end < 64<<20; end = After(end, len(group)) {
		check(l.Write(end, group))
	}
	l.Close()
	b.SetBytes(int64(end))
	for b.Loop() {
		l := must(Open(folder, options))
		must(l.Replay(0, func(Position, []byte) error { return nil }))
		l.Close()
	}
}

func TestAFileThatIsRemovedOnceItIsReleasedIsMadeAgain(t *testing.T) {
	m := newModel(1, Options{FileBytes: 1024, MaxBytes: 4 * 1024})
	check(m.open())
	for i := range 40 {
		if m.release(len(m.entries)); i == 10 {
			check(m.disk.Remove(fileName(m.log.Space.ring[0].start)))
		}
		if err := m.write(noise(m.rng, 900)); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := m.log.Scrub(); err != nil || m.log.Space.Bytes() != 4*1024 {
		t.Errorf("it has %d bytes: %v", m.log.Space.Bytes(), err)
	}
}

// A length that has rotted must not be taken for a group that needs more memory, or nothing would repair it.
func TestAReplayTellsALargeGroupFromADamagedOne(t *testing.T) {
	m := newModel(1, small)
	check(m.open())
	for _, bytes := range []int{100, 600, 200, 200, 200} {
		check(m.write(noise(m.rng, bytes)))
	}
	replayWithin := func(bytes int) error {
		l := must(Open(m.disk, small))
		defer l.Close()
		l.LimitReplay(bytes)
		_, err := l.Replay(0, func(Position, []byte) error { return nil })
		return err
	}
	if fits, not := replayWithin(700), replayWithin(300); fits != nil || not != ErrTooLarge {
		t.Errorf("with room it gets %v, and without %v", fits, not)
	}
	must(must(m.disk.Open(fileName(0))).WriteAt([]byte{1}, 9))
	if err := replayWithin(300); !errors.Is(err, ErrDamaged) {
		t.Errorf("a damaged length gets %v", err)
	}
}

package wal

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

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

func noise(rng *rand.Rand, n int) []byte {
	p := make([]byte, n)
	for i := range p {
		p[i] = byte(rng.Uint32())
	}
	return p
}

type entry struct {
	at   Position
	body []byte
}

func sameEntries(a, b []entry) bool {
	return slices.EqualFunc(a, b, func(a, b entry) bool { return a.at == b.at && bytes.Equal(a.body, b.body) })
}

func replay(f disk.Folder, o Options, from Position) (l *Log, got []entry, end Position, err error) {
	if l, err = Open(f, o); err == nil {
		end, err = l.Replay(from, func(at Position, group []byte) error {
			got = append(got, entry{at, bytes.Clone(group)})
			return nil
		})
	}
	return l, got, end, err
}

// A model uses a log at random, and remembers what the log has promised.
type model struct {
	rng     *rand.Rand
	disk    *disktest.Memory
	options Options
	log     *Log

	from, end Position
	entries   []entry // durable, from from on
	inDoubt   []entry // the write that failed, if any
	limit     Position
	// largeBytes, if set, limits the large groups.
	largeBytes int
	oneSync    bool
}

func newModel(seed int, o Options) *model {
	m := &model{rng: seeded(seed), disk: disktest.NewMemory(), options: o}
	m.disk.AbandonOnFailedSync()
	return m
}

// newGarblingModel has a drive that garbles sectors as it loses power. Its syncs never fail by themselves.
func newGarblingModel(seed int, o Options) *model {
	m := &model{rng: seeded(seed), disk: disktest.NewMemory(), options: o}
	m.disk.GarbleOnCrash(func(string) int { return pageBytes })
	return m
}

// open requires all that was promised, and nothing else but the write in doubt.
func (m *model) open() error {
	m.options.Salt = m.rng.Uint64()
	l, got, end, err := replay(m.disk, m.options, m.from)
	if err != nil {
		return err
	}
	if !sameEntries(got, m.entries) && !sameEntries(got, append(m.entries, m.inDoubt...)) {
		return fmt.Errorf("replayed %d groups up to %d, but %d were durable up to %d", len(got), end, len(m.entries), m.end)
	}
	if m.oneSync {
		l.AllowOneSync(true)
	}
	m.log, m.entries, m.end, m.inDoubt, m.limit = l, got, end, nil, 0
	return nil
}

func (m *model) write(body []byte) error {
	fits := After(m.end, len(body)) <= m.log.Space.Limit()
	err := m.log.Write(m.end, body)
	switch {
	case fits == errors.Is(err, ErrFull):
		return fmt.Errorf("the group fits: %t, but Write returned %v", fits, err)
	case !fits:
		return nil
	case err != nil:
		m.inDoubt = []entry{{m.end, body}}
		return err
	}
	m.entries = append(m.entries, entry{m.end, body})
	m.end = After(m.end, len(body))
	return nil
}

func (m *model) release(groups int) {
	m.entries, m.from = m.entries[groups:], m.end
	if len(m.entries) > 0 {
		m.from = m.entries[0].at
	}
	m.log.Space.Release(m.from)
}

func (m *model) read() error {
	var got []entry
	at := m.from
	next, err := m.log.Read(at, m.end, 1<<30, func(group []byte) {
		got = append(got, entry{at, bytes.Clone(group)})
		at = After(at, len(group))
	})
	if err != nil || next != m.end || !sameEntries(got, m.entries) {
		return fmt.Errorf("read %d of %d groups, up to %d of %d: %v", len(got), len(m.entries), next, m.end, err)
	}
	return nil
}

func (m *model) step() error {
	limit := m.log.Space.Limit()
	if limit < m.limit || int64(limit-m.from) < m.options.MaxBytes-2*max(m.options.FileBytes, largestFileBytes) {
		return fmt.Errorf("the limit went from %d to %d, with %d released", m.limit, limit, m.from)
	}
	m.limit = limit
	switch m.rng.IntN(10) {
	case 0, 1:
		m.release(m.rng.IntN(len(m.entries) + 1))
	case 2, 3:
		return m.log.Space.Prepare()
	case 4:
		m.log.Space.Keep(m.rng.Int64N(m.options.MaxBytes))
		return errors.Join(m.read(), m.log.Confirm())
	case 5:
		return m.write(noise(m.rng, m.rng.IntN(cmp.Or(m.largeBytes, 3*int(m.options.FileBytes)))))
	case 6:
		// Alike each time, so that two torn writes could add up to a whole one.
		return m.write(bytes.Repeat([]byte("same"), 200))
	default:
		return m.write(noise(m.rng, m.rng.IntN(100)))
	}
	return nil
}

// live opens the log and uses it until the disk fails or the steps are taken.
func (m *model) live(t *testing.T, steps int) {
	t.Helper()
	err := m.open()
	for ; err == nil && steps > 0; steps-- {
		err = m.step()
	}
	if err != nil && !errors.Is(err, disktest.ErrCrashed) {
		t.Fatal(err)
	}
	if err == nil && m.log.Space.Bytes() > m.disk.Bytes() {
		t.Fatalf("the log claims %d bytes in a folder of %d", m.log.Space.Bytes(), m.disk.Bytes())
	}
}

// besideRing is the size of the secret and the tail file.
func (m *model) besideRing() int64 {
	return 18 + min(must(must(m.disk.Open(tailName)).Size()), pageBytes)
}

func (m *model) die() {
	if m.rng.IntN(2) == 0 {
		m.disk.Kill()
	} else {
		m.disk.Crash(m.rng)
	}
}

const (
	largestFileBytes = 6144
	besideRingBytes  = 18 + 1024 // the secret, and the tail file of a small log
)

var (
	small = Options{FileBytes: 1024, MaxBytes: 6 * 1024, Salt: 7}
	paged = Options{FileBytes: 4 * pageBytes, MaxBytes: 24 * pageBytes, Salt: 7}
)

func TestCrashAtEveryOperation(t *testing.T) {
	for seed := range 12 {
		for ops, failed := 1, true; failed; ops++ {
			m := newModel(seed, small)
			m.disk.FailAfter(ops)
			m.live(t, 50)
			failed, m.rng = m.disk.Failed(), seeded(1000*seed+ops)
			m.die()
			m.live(t, 5)
			m.disk.Crash(m.rng)
			m.live(t, 0)
			if m.disk.PeakBytes() > small.MaxBytes+besideRingBytes {
				t.Fatalf("seed %d, operation %d: a peak of %d bytes", seed, ops, m.disk.PeakBytes())
			}
		}
	}
}

// Short lives put crashes into recovery, and into the recovery from that.
func TestCrashesInQuickSuccession(t *testing.T) {
	for seed := range 100 {
		m := newModel(seed, small)
		for range 100 {
			m.disk.FailAfter(1 + m.rng.IntN(16))
			m.live(t, 10)
			m.die()
		}
		if m.live(t, 0); m.end < Position(small.MaxBytes) {
			t.Fatalf("seed %d never went round the ring", seed)
		}
	}
}

func TestPowerCutsThatGarbleSectorsLoseNothing(t *testing.T) {
	for seed := range 100 {
		m := newGarblingModel(seed, []Options{small, {FileBytes: largestFileBytes, MaxBytes: 6 * largestFileBytes}}[seed%2])
		for range 100 {
			m.disk.FailAfter(1 + m.rng.IntN(24))
			m.live(t, 10)
			m.die()
		}
	}
}

// A sync that fails may leave anything on the disk, and the next power cut may garble the other file.
// That can be more than a log outlives, but it must then say so.
func TestFailingSyncsAndGarbledSectorsNeverShortenTheLog(t *testing.T) {
	for seed := range 100 {
		m := newGarblingModel(seed, []Options{small, paged}[seed%2])
		m.disk.AbandonOnFailedSync()
		for range 100 {
			m.disk.FailAfter(1 + m.rng.IntN(12))
			m.live(t, 10)
			m.die()
		}
	}
}

func TestOptionsMayChangeBetweenRuns(t *testing.T) {
	for seed := range 30 {
		m := newModel(seed, small)
		for range 10 {
			m.options.FileBytes = disk.SectorBytes * (1 + m.rng.Int64N(largestFileBytes/disk.SectorBytes))
			m.options.MaxBytes = 2*largestFileBytes + m.rng.Int64N(20_000)
			m.disk.FailAfter(1 + m.rng.IntN(200))
			m.live(t, 60)
			m.die()
		}
		m.options = Options{FileBytes: 1024, MaxBytes: 2 * largestFileBytes}
		m.live(t, 400)
		if m.log.Space.Bytes() > m.options.MaxBytes || m.disk.Bytes() != m.log.Space.Bytes()+m.besideRing() {
			t.Fatalf("seed %d: the log has %d bytes and its folder %d", seed, m.log.Space.Bytes(), m.disk.Bytes())
		}
	}
}

// One old file is larger than the whole new ring, and most of the last is unwritten.
func TestALoweredBoundHoldsOnceWhatWasWrittenIsReleased(t *testing.T) {
	large := Options{FileBytes: 16 * 1024, MaxBytes: 64 * 1024}
	for seed := range 20 {
		for ops, failed := 1, true; failed; ops++ {
			m := newModel(seed, large)
			check(m.open())
			check(m.write(noise(m.rng, m.rng.IntN(30_000))))
			for m.log.Space.WantsPrepare() {
				check(m.log.Space.Prepare())
			}
			formerBytes := m.disk.Bytes()
			m.options, m.rng = small, seeded(1000*seed+ops)
			m.disk.Kill()
			m.disk.FailAfter(ops)
			m.live(t, 0)
			failed = m.disk.Failed()
			m.die()
			check(m.open())

			written := len(m.entries)
			if check(m.write(noise(m.rng, 2*int(small.FileBytes)))); len(m.entries) == written {
				t.Fatalf("seed %d, operation %d: there is no room to write", seed, ops)
			}
			m.disk.Crash(m.rng)
			check(m.open())
			for m.release(len(m.entries)); m.log.Space.WantsPrepare(); {
				check(m.log.Space.Prepare())
			}
			if m.disk.Bytes() > small.MaxBytes+m.besideRing() || m.disk.PeakBytes() > formerBytes {
				t.Fatalf("seed %d, operation %d: %d bytes, after a peak of %d", seed, ops, m.disk.Bytes(), m.disk.PeakBytes())
			}
		}
	}
}

// age leaves the folder as a long life would, with all before start released.
func (m *model) age(start Position) {
	f := must(m.disk.Create(fileName(start)))
	must(f.WriteAt(make([]byte, m.options.FileBytes), 0))
	s := secret(m.rng.Uint64())
	must(f.WriteAt(appendSeal(nil, s, start), 0))
	check(errors.Join(f.Sync(), f.Close()))
	check(disk.WriteAtomic(m.disk, secretName, s.encode()))
	m.from, m.end = start, start
}

// A busy replica's log passes 4 GiB within minutes, and 2^48 bytes within a year.
func TestCrashesInAnOldLog(t *testing.T) {
	for _, threshold := range []Position{1 << 31, 1 << 32, 1 << 48, 1 << 53} {
		for seed := range 10 {
			m := newModel(seed, small)
			m.age(threshold - 2*Position(small.FileBytes))
			for range 100 {
				m.disk.FailAfter(1 + m.rng.IntN(16))
				m.live(t, 10)
				m.die()
			}
			if m.live(t, 0); m.from < threshold || m.disk.PeakBytes() > small.MaxBytes+besideRingBytes {
				t.Fatalf("seed %d: released up to %d of %d, with a peak of %d bytes", seed, m.from, threshold, m.disk.PeakBytes())
			}
		}
	}
}

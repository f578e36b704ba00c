package wal

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
)

// slotted has six pages before the slots.
var slotted = Options{FileBytes: 12 * pageBytes, MaxBytes: 6 * 12 * pageBytes, Salt: 7}

// slottedLog has groups that take so many half pages each, after a small one with which the slots begin to count.
func slottedLog(halves ...int) *model {
	m := newGarblingModel(1, slotted)
	m.oneSync = true
	check(m.open())
	check(m.writeHalves(1))
	for _, n := range halves {
		check(m.writeHalves(n))
	}
	return m
}

// writeHalves takes zero for a Confirm.
func (m *model) writeHalves(n int) error {
	if n == 0 {
		return m.log.Confirm()
	}
	return m.write(noise(m.rng, n*pageBytes/2-headerBytes))
}

// on returns a model with the same promises, and another disk.
func (m model) on(folder *disktest.Memory) *model {
	m.disk, m.entries = folder, m.entries[:len(m.entries):len(m.entries)]
	return &m
}

// eachPowerCut calls each with all that can be left of an action, at any of its operations or after the last.
func eachPowerCut(prepare func() *model, act func(*model) error, each func(*model)) {
	for ops, failed := 1, true; failed; ops++ {
		m := prepare()
		m.disk.FailAfter(ops)
		_ = act(m) // what it has promised is in the model
		failed = m.disk.Failed()
		for folder := range m.disk.PowerCuts() {
			each(m.on(folder))
		}
	}
}

func (m *model) eachRot(each func(*model)) {
	for _, page := range m.disk.Pages() {
		rotten := m.on(m.disk.Clone())
		rotten.disk.Rot(page)
		each(rotten)
	}
}

// A judge opens logs. None may have lost what was promised, and only a rotten one may be called damaged.
type judge struct {
	*testing.T
	cases int
}

func (j *judge) sound(m *model) {
	j.cases++
	if err := m.on(m.disk.Clone()).open(); err != nil {
		j.Fatalf("without rot: %v", err)
	}
	m.eachRot(j.rotten)
}

func (j *judge) rotten(m *model) {
	j.cases++
	if err := m.open(); err != nil && !errors.Is(err, ErrDamaged) {
		j.Fatalf("with a rotten page: %v", err)
	}
}

// eachLastWrite cuts the power in the last write of each history.
func eachLastWrite(t *testing.T, histories [][]int, each func(*judge, *model)) {
	for _, halves := range histories {
		t.Run(fmt.Sprint(halves), func(t *testing.T) {
			t.Parallel()
			j, last := &judge{T: t}, len(halves)-1
			eachPowerCut(func() *model { return slottedLog(halves[:last]...) },
				func(m *model) error { return m.writeHalves(halves[last]) },
				func(m *model) { each(j, m) })
			t.Logf("%d cases", j.cases)
		})
	}
}

func TestEveryTornWriteWithEveryRottenPage(t *testing.T) {
	// The first two leave the slots and write over one, and the third comes after that.
	histories := [][]int{{8, 2, 3}, {9, 0, 4}, {8, 2, 2, 1}}
	for _, first := range []int{1, 2} {
		for second := range 4 {
			for third := range 4 {
				if !testing.Short() || first == 2 && third < 3 {
					histories = append(histories, []int{first, second, third})
				}
			}
		}
	}
	if !testing.Short() {
		histories = append(histories, []int{2, 22, 1}, []int{2, 22, 1, 2}) // these enter the next file's
	}
	eachLastWrite(t, histories, (*judge).sound)
}

// The page rots before the first recovery, or after it.
func TestEveryPowerCutInARecoveryWithEveryRottenPage(t *testing.T) {
	longtest.Mark(t)
	eachLastWrite(t, [][]int{{4, 0}, {3, 1}, {4, 1}, {4, 2}, {3, 2}, {4, 0, 2}, {6, 4, 2}}, func(j *judge, m *model) {
		recovery := func(m *model, each func(*model)) {
			eachPowerCut(func() *model { return m.on(m.disk.Clone()) }, (*model).open, each)
		}
		recovery(m, j.sound)
		m.eachRot(func(m *model) { recovery(m, j.rotten) })
	})
}

// These tear single sectors, let syncs fail, and go round the ring.
func TestCrashesOfALogWithSlots(t *testing.T) {
	for seed := range 90 {
		m := newGarblingModel(seed, Options{FileBytes: 16*pageBytes + int64(seed%2)*disk.SectorBytes, MaxBytes: 100 * pageBytes})
		if seed%3 == 0 {
			m.disk.AbandonOnFailedSync()
		}
		m.oneSync, m.largeBytes = true, 3*pageBytes
		for range 150 {
			m.disk.FailAfter(1 + m.rng.IntN(60))
			m.live(t, 30)
			m.die()
		}
		if m.live(t, 0); m.end < Position(m.options.MaxBytes) {
			t.Fatalf("seed %d never went round the ring", seed)
		}
	}
}

func TestAnyOneRottenPageOfTheLastGroupIsMended(t *testing.T) {
	m := slottedLog(1, 7)
	for _, page := range m.disk.Pages() {
		rotten := m.on(m.disk.Clone())
		rotten.disk.Rot(page)
		needed := isSecret(page.Name) || page == disktest.Page{Name: fileName(0)}
		if err := rotten.open(); errors.Is(err, ErrDamaged) != needed || !needed && err != nil {
			t.Errorf("%v: %v", page, err)
		}
	}
}

func TestWideDamageNeverPassesForATornWrite(t *testing.T) {
	for name, c := range map[string]struct {
		halves      []int
		from, pages int
	}{
		"a group that is confirmed":           {[]int{1, 7, 0}, 1, 3},
		"a group that another follows":        {[]int{1, 7, 1}, 1, 3},
		"the rest of the file with the slots": {[]int{1, 7}, 1, 11},
	} {
		m := slottedLog(c.halves...)
		must(must(m.disk.Open(fileName(0))).WriteAt(make([]byte, c.pages*pageBytes), int64(c.from*pageBytes)))
		if err := m.open(); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// A power cut in the middle of that write could have left the very same bytes.
func TestTwoRottenPagesInTheLastGroup(t *testing.T) {
	m := slottedLog(1, 7)
	for page := range 2 {
		m.disk.Rot(disktest.Page{Name: fileName(0), Offset: (1 + page) * pageBytes})
	}
	knownbug.Expect(t, "A3", "replayed 2 groups .* but 3 were durable", m.open)
}

func TestAnyOneUnreadablePageOfTheLastWriteCostsNothing(t *testing.T) {
	m := slottedLog(1, 7)
	for page := int64(1); page < slotted.FileBytes/pageBytes; page++ {
		bad := badSector{Folder: m.disk.Clone(), name: fileName(0), offset: page * pageBytes}
		if _, got, _, err := replay(&bad, slotted, 0); err != nil || !sameEntries(got, m.entries) {
			t.Errorf("without page %d, replayed %d groups: %v", page, len(got), err)
		}
	}
}

func TestOldSlotsHideNoGroup(t *testing.T) {
	for later := range 4 {
		m := slottedLog(1)
		old, file, at := make([]byte, slotCount*slotBytes), must(m.disk.Open(fileName(0))), int64(m.log.Space.ring[0].slotAt(0))
		must(file.ReadAt(old, at))
		for range later {
			check(m.writeHalves(3))
		}
		must(file.WriteAt(old, at))
		if err := m.open(); err != nil {
			t.Errorf("with %d later groups: %v", later, err)
		}
	}
}

func TestAWriteIsTwoWritesAndOneSync(t *testing.T) {
	m := slottedLog()
	m.disk.FailAfter(4)
	if err := m.writeHalves(5); err != nil {
		t.Error(err)
	}
}

func TestNoSlotIsWrittenUnlessThatIsAllowed(t *testing.T) {
	folder := disktest.NewMemory()
	l, _, end, err := replay(folder, slotted, 0)
	for check(err); end < pageBytes; end = After(end, 1000) {
		check(errors.Join(l.Write(end, make([]byte, 1000)), l.Confirm()))
	}
	if slots := must(l.readSlots(0)); len(slots) > 0 {
		t.Errorf("there are %d", len(slots))
	}
}

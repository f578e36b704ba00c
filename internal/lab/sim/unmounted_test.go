//go:build !race

package sim

import (
	"errors"
	"syscall"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
)

// vouchForACopyBeside has replicas 3 and 4 say that their disks are lost, and an operator vouch for a copy of replica 2's.
// Their disks then come back with no reboot, and so does the original. It reports whether those three undo a command, or do not serve.
func vouchForACopyBeside(t *testing.T, hide func(m *machine, old *disktest.Memory) (bringBack func())) error {
	s := newStory(strictShape())
	s.machines[2].home = 1
	s.setScene()
	old := []*disktest.Memory{s.machines[3].disk.Clone(), s.machines[4].disk.Clone()}
	s.do("ask via 0 INCRBY other 1", "wait 50ms", "kill 234", "shelve 2", "crash 2")
	s.machines[2].home, s.machines[3].spoiled, s.machines[4].spoiled = 2, true, true
	first, second := hide(s.machines[3], old[0]), hide(s.machines[4], old[1])
	s.do("start 234", "wait 100ms", "kill 34")
	first()
	second()
	if accepted := s.machines[2].vouch(); !accepted {
		s.machines[2].home = 1
		s.do("kill 012", "unshelve 2 with its marker", "start 234", "until ready 2", "ask via 2 GET other")
		requireLastLine(t, s, `GET other via 2: "1"`)
		return s.err
	}
	s.do("until ready 2", "until ready 0")
	return undoesACommand(t, s, func() {
		s.machines[2].home = 1
		s.do("unshelve 2 with its marker", "start 2")
	})
}

func TestACopyIsVouchedForBesideDisksThatTurnUpAgain(t *testing.T) {
	t.Parallel()
	swap := func(m *machine, other *disktest.Memory) func() {
		volume := m.disk
		m.disk = other
		return func() { m.disk, m.forgetful = volume, false }
	}
	for name, hide := range map[string]func(m *machine, old *disktest.Memory) func(){
		"not mounted": func(m *machine, _ *disktest.Memory) func() { return swap(m, disktest.NewMemory()) },
		"an old copy": swap,
		"unreadable": func(m *machine, _ *disktest.Memory) func() {
			m.failReads("", syscall.EIO)
			return func() { m.failReads("", nil) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			if err := vouchForACopyBeside(t, hide); err != nil {
				t.Error(err)
			}
		})
	}
}

// The empty folders are on other machines, so a majority of the first ones is left that has heard nothing.
func TestACopyIsVouchedForBesideReplacementsOfMachinesThatReturn(t *testing.T) {
	t.Parallel()
	err := vouchForACopyBeside(t, func(m *machine, _ *disktest.Memory) func() {
		volume, marker := m.disk, m.marker
		m.disk = disktest.NewMemory()
		return func() { m.disk, m.marker, m.forgetful = volume, marker, false }
	})
	if err != nil {
		t.Error(err)
	}
}

// A start without the volume is no reboot, so the marker still verifies that.
func TestABareMajorityServesOnceAVolumeIsMounted(t *testing.T) {
	t.Parallel()
	s := newStory(strictShape())
	s.play(t, func() {
		s.do("ask via 0 INCRBY k 1", "crash 34", "kill 2")
		m := s.machines[2]
		volume := m.disk
		m.disk = disktest.NewMemory()
		s.do("start 2", "wait 200ms", "kill 2")
		m.disk, m.forgetful = volume, false
		s.do("start 2", "until ready 2", "ask via 2 GET k")
	})
	requireLastLine(t, s, `GET k via 2: "1"`)
}

func TestAColdStartBesideTwoEmptyDisksNeedsNoOperator(t *testing.T) {
	t.Parallel()
	s := newStory(strictShape())
	s.play(t, func() {
		s.do("ask via 0 INCRBY k 1", "crash *", "wipe 34", "start *")
		serves := s.waitFor(s.machines[0].ready)
		knownbug.Expect(t, "L1", "all five run, three of them on sound disks, and answer nothing", func() error {
			if !serves {
				return errors.New("all five run, three of them on sound disks, and answer nothing")
			}
			return nil
		})
		s.do("vouch 012")
	})
}

//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
)

// lagBesideTwoEmptyFolders reboots three machines with the given clocks. The other two lose their folders in some way.
func lagBesideTwoEmptyFolders(t *testing.T, lastTwo time.Duration, lose func(*machine), skews ...time.Duration) (lag time.Duration) {
	withLagTrial(t, func(t *lagTrial) {
		t.serve(t.machines)
		t.machines[3].skew, t.machines[4].skew = lastTwo, lastTwo
		t.runFor(2 * time.Second)
		for id, m := range t.machines {
			if id >= len(skews) {
				lose(m)
				continue
			}
			m.crash()
			m.skew = skews[id]
		}
		t.runFor(time.Minute)
		t.serve(t.machines)
		lag = -t.mostLead
	})
	return lag
}

// No replica can tell this from the next test, with a stop that is ten seconds shorter.
func TestASlowClockBesideTwoNewDisks(t *testing.T) {
	lag := lagBesideTwoEmptyFolders(t, 0, (*machine).wipe, -10*time.Second, 0, 0)
	knownbug.Expect(t, "A9", `lags by (9|10)(\.\d+)?s`, func() error {
		if lag > mostGain {
			return fmt.Errorf("time lags by %v", lag)
		}
		return nil
	})
}

// Only two clocks move. The other two were fast before, and only their lost disks said so.
func TestTwoFastClocksBesideTwoNewDisksEndNothingEarly(t *testing.T) {
	const fast = 10 * time.Second
	if lag := lagBesideTwoEmptyFolders(t, fast, (*machine).wipe, 0, fast, fast); lag.Abs() > mostGain {
		t.Errorf("time lags by %v", lag)
	}
}

func TestEmptyFoldersOnMachinesThatStayedUpOutvoteASlowClock(t *testing.T) {
	lose := func(m *machine) {
		m.kill()
		m.disk, m.damaged = disktest.NewMemory(), true
	}
	if lag := lagBesideTwoEmptyFolders(t, 0, lose, -10*time.Second, 0, 0); lag > mostGain {
		t.Errorf("time lags by %v", lag)
	}
}

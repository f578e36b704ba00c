//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
)

// rejoinAfterSlowLoad has a replica take a second to load, under traffic for which the logs last a fraction of that.
func rejoinAfterSlowLoad(t *testing.T, checkpointBytes int64, harm func(*machine)) error {
	s := plainShape(3)
	s.logBytes, s.checkpointBytes, s.barrierEvery = 32<<10, checkpointBytes, 100*ms
	s.keysBytes, s.stateBytes = 1<<20, 2<<20
	w := servingWorld(s)
	for i := range 1000 {
		w.insist(w.machines[0], func() spoken { return incrBy(fmt.Sprintf("%x", w.rand.Uint64()), int64(i)) })
	}
	m := w.machines[2]
	m.kill()
	m.start()
	m.loadTimePerByte = time.Second / time.Duration(m.process.folder.readStateBytes)
	m.walkTime = time.Second / 8 // as on real processes
	harm(m)
	m.start()
	for end := w.now + 5*time.Second; w.now < end && w.err == nil && !m.ready(); {
		w.requireAnswers(w.machines[:1])
	}
	rejoined, installs := m.ready(), w.reached["installed a snapshot"]
	w.healAll()
	if w.finish(); w.err != nil || installs < 2 {
		t.Fatalf("after %d installs: %v", installs, w.err)
	}
	if !rejoined {
		return fmt.Errorf("it has installed %d states", installs)
	}
	return nil
}

func TestAReplicaWhoseLoadOutlastsTheLogsRejoins(t *testing.T) {
	t.Parallel()
	for _, harm := range []func(*machine){(*machine).kill, (*machine).wipe} {
		if err := rejoinAfterSlowLoad(t, 32<<10, harm); err != nil {
			t.Error(err)
		}
	}
}

// So many checkpoints soon push the changes out of the peers' catalogs.
func TestAReplicaWhoseLoadOutlastsThePeersChanges(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "K4", "it has installed", func() error {
		return rejoinAfterSlowLoad(t, 1<<10, (*machine).kill)
	})
}

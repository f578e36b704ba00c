package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/bounds"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
)

// Otherwise a replica could serve under a lowered bound, and refuse the same one at its next start.
func TestAStartLeavesRoomForSessions(t *testing.T) {
	b, _ := bounds.Plan(bounds.MinDiskBytes, 1<<30, 5)
	m := quota.NewMachine(b.Machine)
	defer m.Close()
	for i := 0; b.Hold(m) == nil; i++ {
		m.Apply([]command.Command{manyKeys(fmt.Sprintf("%0400d:", i), 100)}, command.Time(time.Hour), nil)
	}
	if left := b.Machine.MaxSnapshotBytes - m.Footprint().SnapshotBytes; left < 512*kib || m.Fullness() < 1.1 {
		t.Errorf("it starts up to a fullness of %.2f, which leaves %d bytes", m.Fullness(), left)
	}
}

func TestALaneMayAddNoMoreThanItsSmallestPeerHasRoomFor(t *testing.T) {
	t.Parallel()
	n := newLockstep(t, 3, nil).nodes[0]
	small, _ := bounds.Plan(bounds.MinDiskBytes, bounds.MinMemoryBytes, 3)
	n.beacons.Rooms.Assume(2, small.Machine.Room())
	n.followRooms()
	if limit := n.path.Backlog().LaneLimitBytes; limit == 0 || limit > small.LaneAddedBytes {
		t.Errorf("it may add %d bytes, where %d fit", limit, small.LaneAddedBytes)
	}
}

const valueBytes = 30_000

func (s *smallShares) storeValues(count, ttlMs int) (keys [][]byte) {
	source := fmt.Appendf(nil, "redis.call('set', KEYS[1], string.rep('x', %d), 'PX', %d)", valueBytes, ttlMs)
	for i := range count {
		keys = append(keys, fmt.Append(nil, i))
		s.ask(0, new(script.Builder).Eval(source, keys[i:], nil, false))
	}
	return keys
}

func TestAReplayDoesNotSaveKeysThatAreBeyondTheBound(t *testing.T) {
	s := &smallShares{lockstep: newLockstep(t, 1, nil)}
	s.storeValues(1000, hourMs)
	s.nodes[0].local.Barriers.WantCheckpoint()
	s.wait(2 * time.Second)
	s.storeValues(200, hourMs)
	old := s.nodes[0].shared.Settings
	lowered := old
	lowered.Totals, lowered.Handover = new(shared.Totals), new(shared.Handover)
	lowered.Bounds, _ = bounds.Plan(bounds.MinDiskBytes, old.Bounds.MemoryBytes, 1)
	s.nodes[0].Close()
	if _, err := Open(lowered, lockstepEnv{s.lockstep, 0}); err == nil || lowered.Totals.Manager.Deltas+lowered.Totals.Manager.Merges > 0 {
		t.Errorf("it gets %v, after %+v", err, lowered.Totals.Manager)
	}
	n, err := Open(old, lockstepEnv{s.lockstep, 0})
	if s.check(err); n.executor.Summary().Keys != 1000 {
		t.Errorf("under the old bounds it has %d keys", n.executor.Summary().Keys)
	}
}

// Otherwise a start would have to load keys that are gone, and its bounds could not be lowered.
func TestTheSavedStateFollowsTheKeysDown(t *testing.T) {
	const count = 1000
	for name, ttlMs := range map[string]int{"deleted": hourMs, "ended": 5000} {
		s := &smallShares{lockstep: newLockstep(t, 1, nil)}
		n, keys := s.nodes[0], s.storeValues(count, ttlMs)
		saved := func() int64 { return n.local.Saved.Store.View().Head.Size.Owners }
		n.local.Barriers.WantCheckpoint()
		if s.wait(2 * time.Second); saved() < count*valueBytes {
			t.Fatalf("only %d bytes are saved", saved())
		}
		merges := n.shared.Totals.Manager.Merges
		for _, key := range keys {
			if name == "deleted" {
				s.ask(0, command.Op{Kind: command.KindDel, Key: key}.Append(nil))
			}
		}
		if s.wait(20 * time.Second); saved() > 5*mib || n.shared.Totals.Manager.Merges == merges {
			t.Errorf("the keys have %s, and a start would load %d bytes", name, saved())
		}
	}
}

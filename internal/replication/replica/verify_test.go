package replica

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/replication/replica/localcopy"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/marker"
)

// marks remembers every Mark that it has been given.
type marks []marker.Mark

func (m *marks) Get() marker.Mark { return (*m)[len(*m)-1] }

func (m *marks) Set(mark marker.Mark) error {
	*m = append(*m, mark)
	return nil
}

// afterSomeSyncs returns a cluster whose replica 0 has just synced, and the marks that it has left.
func afterSomeSyncs(t *testing.T, replicas int) (*lockstep, marks) {
	c, left := newLockstep(t, replicas, nil), marks{}
	c.nodes[0].shared.Marker = &left
	for len(left) < 3 {
		c.step()
	}
	return c, left
}

// restart opens a copy of replica 0's folder, as a new process that finds the given mark.
func (c *lockstep) restart(mark marker.Mark, strict bool) (*Node, error) {
	s := c.nodes[0].shared.Settings
	s.Folder, s.Marker, s.Handover, s.Log = s.Folder.(*disktest.Memory).Clone(), &marks{mark}, &shared.Handover{}, slog.New(slog.DiscardHandler)
	s.Protocol.StrictStart = strict
	return Open(s, lockstepEnv{c, 0})
}

func TestWhatAMarkerSaysOfItsFolder(t *testing.T) {
	c, left := afterSomeSyncs(t, 3)
	last := left.Get()
	ahead, otherFolder, otherLife := last, last, last
	ahead.LogEnd++
	otherFolder.Folder++
	otherLife.Incarnation++
	for _, test := range []struct {
		name                 string
		mark                 marker.Mark
		verified, unverified bool
	}{
		{"it matches", last, true, false},
		{"a kill came between a sync and its mark", left[1], true, false},
		{"the log has gone on without it", left[0], false, true},
		{"a reboot", marker.Mark{}, false, true},
		{"another folder", otherFolder, false, true},
		{"another incarnation at the same position", otherLife, false, true},
		{"the folder is older", ahead, false, false},
	} {
		n, err := c.restart(test.mark, true)
		c.check(err)
		if s := n.paxos.State(); s.Verified != test.verified || s.Unverified != test.unverified {
			t.Errorf("%s: verified %v, unverified %v", test.name, s.Verified, s.Unverified)
		}
		if mark := n.shared.Marker.Get(); (mark == last) != test.verified || test.unverified && mark != (marker.Mark{}) {
			t.Errorf("%s: the start leaves the mark %+v, and the log is at %+v", test.name, mark, last)
		}
		if needed, err := n.Vouch(); needed != test.unverified || (err == nil) != (test.verified || test.unverified) {
			t.Errorf("%s: vouching gives %v, %v", test.name, needed, err)
		}
	}
}

func TestALoneReplicaRefusesAFolderThatIsBehindItsMarker(t *testing.T) {
	c, left := afterSomeSyncs(t, 1)
	ahead := left.Get()
	ahead.LogEnd++
	if _, err := c.restart(ahead, true); !errors.Is(err, localcopy.ErrLoneFolderIsOld) {
		t.Errorf("a strict start gives %v", err)
	}
	if n, err := c.restart(ahead, false); err != nil || n.shared.Marker.Get() != left.Get() {
		t.Errorf("the operator cannot accept the loss: %v", err)
	}
}

// It ends as it does when its scrub misses a file.
func TestALoneReplicaPutsBackFilesThatWereDeletedUnderIt(t *testing.T) {
	c, _ := afterSomeSyncs(t, 1)
	n := c.nodes[0]
	for !n.Idle() {
		c.step()
	}
	names, err := n.shared.Folder.List()
	c.check(err)
	for _, name := range names {
		c.check(n.shared.Folder.Remove(name))
	}
	n.shared.Stop(shared.ErrReopen)
	n.Close()
	if next, err := c.restart(n.shared.Marker.Get(), true); err != nil || next.local.Log.End != n.local.Log.End {
		t.Fatalf("after %v were deleted, a start gives %v, or a shorter log", names, err)
	}
}

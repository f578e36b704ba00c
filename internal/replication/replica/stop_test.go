package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/localcopy"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const burstKeys = 2500

// largeBurst makes a megabyte of keys.
func largeBurst() (burst submit.Pack) {
	for i := range burstKeys {
		burst = burst.Append(uint64(i), command.Op{Kind: command.KindSet, Key: fmt.Appendf(nil, "%400d", i), N: 1}.Append(nil))
	}
	return burst
}

func TestABoundCanBeLoweredAfterABurstAndAStopInGoodOrder(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		replicas int
		cutOff   []int
	}{"alone": {1, nil}, "beside peers": {3, nil}, "after its peers": {3, []int{1, 2}}} {
		t.Run(name, func(t *testing.T) {
			s := &smallShares{lockstep: newLockstep(t, c.replicas, nil)}
			n := s.nodes[0]
			n.Submit(&propose.Source{Deliver: func(submit.Pack) {}}, largeBurst(), submit.Terms{})
			s.wait(time.Second)
			s.cutOff = c.cutOff
			for n.Drain(); !n.Drained(); {
				s.step()
			}
			for save, began := new(LastSave), s.now; !save.Advance(n); s.step() {
				if s.now-began > time.Second {
					t.Fatal("the stop does not end")
				}
			}
			for !n.Idle() {
				s.step()
			}
			lowered := n.shared.Settings
			lowered.Handover, lowered.Bounds.ChangesBytes = new(shared.Handover), 16*kib
			n.Close()
			n, err := Open(lowered, lockstepEnv{s.lockstep, 0})
			s.check(err)
			if keys := n.executor.Summary().Keys; keys != burstKeys {
				t.Errorf("it has %d keys", keys)
			}
		})
	}
}

// All resign, so no barrier follows the last fast command, and no cut can fall after it.
func TestAStopOfAllAtOnceSavesABurst(t *testing.T) {
	t.Parallel()
	s := &smallShares{lockstep: newLockstep(t, 5, nil)}
	n, source := s.nodes[0], &propose.Source{Deliver: func(submit.Pack) {}}
	add := submit.Pack(nil).Append(0, command.Op{Kind: command.KindAdd, Key: []byte("k"), N: 1}.Append(nil))
	n.Submit(source, largeBurst(), submit.Terms{})
	s.wait(1200 * time.Millisecond)
	for began := s.now; n.paxos.AtBase(); s.step() {
		if n.Submit(source, add, submit.Terms{}); s.now-began > time.Second {
			t.Fatal("no command was applied fast")
		}
	}
	for _, n := range s.nodes {
		n.Drain()
	}
	s.wait(100 * time.Millisecond)
	for save, began := new(LastSave), s.now; !save.Advance(n) && s.now-began < time.Second; {
		s.step()
	}
	knownbug.Expect(t, "K7", `replay 1?\d{1,6} bytes`, func() error {
		if bytes := n.local.Log.UnsavedBytes(); bytes > localcopy.AlwaysReplayableBytes {
			return fmt.Errorf("the next start must replay %d bytes", bytes)
		}
		return nil
	})
}

package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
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
			for n.Drain(); !n.drained(); {
				s.step()
			}
			for save, began := new(lastSave), s.now; !save.advance(n); s.step() {
				if s.now-began > time.Second {
					t.Fatal("the stop does not end")
				}
			}
			for !n.Idle() {
				s.step()
			}
			lowered := n.Settings
			lowered.Handover, lowered.Bounds.ChangesBytes = new(Handover), 16*kib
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
	for save, began := new(lastSave), s.now; !save.advance(n) && s.now-began < time.Second; {
		s.step()
	}
	knownbug.Expect(t, "A start can refuse a much lower bound, though the keys fit.", `replay 1?\d{1,6} bytes`, func() error {
		if bytes := n.log.unsavedBytes(); bytes > alwaysReplayableBytes {
			return fmt.Errorf("the next start must replay %d bytes", bytes)
		}
		return nil
	})
}

func TestAServerThatDrainsSavesABurst(t *testing.T) {
	loop, dir := poll.Start(), t.TempDir()
	defer loop.Close()
	if err := Init(dir, 0, 1); err != nil {
		t.Fatal(err)
	}
	s, err := Start(Config{Peers: []string{"127.0.0.1:0"}, Dir: dir, MaxDiskBytes: 256 * mib, MaxMemoryBytes: 4 << 30, System: OS, Loop: loop})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	source := s.Open(func(submit.Pack) {})
	for keys := int64(0); keys < burstKeys && s.Err() == nil; keys, _ = s.Keys(t.Context()) {
		source.Submit(largeBurst(), submit.Terms{}) // again if some were refused
		time.Sleep(200 * time.Millisecond)
	}
	s.Drain(t.Context())
	if bytes := s.Status().UnsavedLogBytes; bytes > alwaysReplayableBytes || s.Err() != nil {
		t.Errorf("the next start must replay %d bytes: %v", bytes, s.Err())
	}
}

package replica

import (
	"errors"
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

// lowerAfterABurst has one batch name 40 KB of keys, and then starts with far less memory for changes.
// It returns that start's error, and requires that the old bounds lose nothing.
func lowerAfterABurst(t *testing.T, kind command.Kind, wantKeys int64) (refusal error) {
	s := &smallShares{lockstep: newLockstep(t, 1, nil)}
	var burst submit.Pack
	for i := range 200 {
		burst = burst.Append(uint64(i), command.Op{Kind: kind, Key: fmt.Appendf(nil, "%200d", i), N: 1}.Append(nil))
	}
	burst = burst.Append(200, command.Op{Kind: command.KindSet, Key: []byte("last"), N: 1}.Append(nil))
	s.nodes[0].Submit(&propose.Source{Deliver: func(submit.Pack) {}}, burst, submit.Terms{})
	s.wait(time.Second)
	old := s.nodes[0].shared.Settings
	lowered := old
	lowered.Handover, lowered.Bounds.ChangesBytes = new(shared.Handover), 16*kib
	s.nodes[0].Close()
	n, refusal := Open(lowered, lockstepEnv{s.lockstep, 0})
	if refusal != nil {
		if !errors.Is(refusal, localcopy.ErrLowered) {
			t.Fatal(refusal)
		}
		var err error
		n, err = Open(old, lockstepEnv{s.lockstep, 0})
		s.check(err)
	}
	if keys := n.executor.Summary().Keys; int64(keys) != wantKeys {
		t.Errorf("it has %d keys, not %d", keys, wantKeys)
	}
	return refusal
}

// The keys are not there, so these commands change far less than they might have.
func TestABoundCanBeLoweredAfterABurstThatFits(t *testing.T) {
	if err := lowerAfterABurst(t, command.KindDel, 1); err != nil {
		t.Error(err)
	}
}

func TestABoundCanBeLoweredAfterAnyBurst(t *testing.T) {
	err := lowerAfterABurst(t, command.KindSet, 201)
	knownbug.Expect(t, "K7", "^--max-memory is too low", func() error { return err })
}

package bounds

import (
	"errors"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

func TestAFeedThatGrewUnderLargerBoundsKeepsNoVoterFromStarting(t *testing.T) {
	b, _ := Plan(MinDiskBytes, MinMemoryBytes, 3)
	m := quota.NewMachine(b.Machine)
	defer m.Close()
	m.Apply([]command.Command{command.ResizeFeed(64 * mib)}, command.Second, nil)
	m.Barrier(command.Second)
	if err := errors.Join(b.HoldAtLoad(m), b.Hold(m)); err != nil {
		t.Error(err)
	}
	if b.HoldWithFeed(m) == nil {
		t.Error("a follower may run beyond its bounds")
	}
}

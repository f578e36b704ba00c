package members

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// A child that may have had a majority may have answered, and another in its place would answer too.
func TestAChildHasMissedOnlyIfMostOfItsDisksFollowFromBeyondTheCede(t *testing.T) {
	const cededAt = 100
	child := roster.Of(1, []string{"x:7000", "y:7000", "z:7000"})
	for i := range child.Members {
		child.Members[i].Disk = uint64(i + 1)
	}
	followers := map[uint64]follow.Identity{
		1: {Address: "x:7000", Disk: 1}, 2: {Address: "y:7000", Disk: 2}, 3: {Address: "z:7000", Disk: 3},
		8: {Address: "copy:7000", Disk: 2}, 9: {Address: "y:7000", Disk: 9},
	}
	for name, c := range map[string]struct {
		bases map[uint64]uint64
		want  bool
	}{
		"none follows":             {nil, false},
		"one is beyond":            {map[uint64]uint64{1: cededAt + 1}, false},
		"the second is not yet":    {map[uint64]uint64{1: cededAt + 1, 2: cededAt}, false},
		"the second is a stranger": {map[uint64]uint64{1: cededAt + 1, 9: cededAt + 1}, false},
		"the second is a copy":     {map[uint64]uint64{1: cededAt + 1, 8: cededAt + 1}, false},
		"two are beyond":           {map[uint64]uint64{1: cededAt + 1, 3: cededAt + 1}, true},
	} {
		parent, seat := founder(0, "a:7000", "a:7000"), 0
		parent.local.Slots.KnownAt = cededAt
		parent.local.Slots.Ownership = &slot.Ownership{Children: []slot.Child{{State: slot.Frozen, Members: string(child.Encode())}}}
		for follower, base := range c.bases {
			parent.Followers.Hear(0, seat, &follow.Report{Identity: followers[follower], Base: base})
			seat++
		}
		if got := parent.ChildHasMissed(); got != c.want {
			t.Errorf("%s: it has missed: %v", name, got)
		}
	}
}

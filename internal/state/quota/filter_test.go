package quota

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
)

func TestAHoldOutlivesAFoldOfTwoCutsThatShareAMoment(t *testing.T) {
	m := NewMachine(capacity.Config{Chunks: 1})
	apply(m, parse("set k 9"), epoch)
	earlier := stateOf(m)
	apply(m, parse("reserve k h 5 1000"), epoch)
	later, owners := stateOf(m), entry.NewOwners()
	name, value, _ := entry.Cut(earlier.chunks[0])
	owners.Filter(earlier.at, 1).Append(nil, name, value)
	name, value, _ = entry.Cut(later.chunks[1])
	if owners.Filter(later.at, 2).Append(nil, name, value) == nil {
		t.Error("the hold is dropped, since its key was seen before it opened")
	}
}

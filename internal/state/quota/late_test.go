package quota

import (
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
)

// A page that goes into the sorted list moves all those after it, on every replica.
func TestNumbersThatCountDownMoveFewPages(t *testing.T) {
	const pages = 3 * command.MaxUnacked / price.PageNumbers
	id, up, down := command.NewSessionID(epoch, 1), NewMachine(capacity.Config{Chunks: 2}), NewMachine(capacity.Config{Chunks: 2})
	add := func(m *Machine, page uint64) {
		apply(m, numbered(parse("add k 1"), id, page*price.PageNumbers+1, page*price.PageNumbers), epoch)
	}
	for range 2 { // the second time they are copies
		for i := range uint64(pages) {
			add(up, i)
			add(down, pages-1-i)
		}
	}
	if sorted := len(down.sessions.ByID[id].Pages); sorted > command.MaxUnacked/price.PageNumbers+1 {
		t.Errorf("each command moved up to %d pages", sorted)
	}
	if !slices.Equal(digests(t, snapshot(up)), digests(t, snapshot(down))) {
		t.Error("the order of the numbers changed the state")
	}
	restored := restore(t, capacity.Config{Chunks: 2}, snapshot(down))
	add(restored, 7)
	if got := apply(restored, parse("get k"), epoch).String(); got != apply(up, parse("get k"), epoch).String() {
		t.Errorf("after a restart and a copy, the sum is %s", got)
	}
	for _, m := range []*Machine{up, down} {
		m.Barrier(epoch)
		sweepAll(m)
	}
	if up.sessions.Footprint != down.sessions.Footprint {
		t.Errorf("after a barrier the sessions take %+v, and in order %+v", down.sessions.Footprint, up.sessions.Footprint)
	}
}

package standby

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func TestListingsAndFlushesOutlastChangesOfVoters(t *testing.T) {
	longtest.Mark(t)
	f := newFleet(t, 3, 3, "")
	m := f.machines
	through := func(h *host, rosters ...[]*host) {
		ctx, stop := context.WithCancel(t.Context())
		var callers sync.WaitGroup
		defer callers.Wait()
		defer stop()
		for _, command := range [][]any{{"DBSIZE"}, {"SCAN", 0}, {"TH.EVENTS", 0}, {"FLUSHDB"}} {
			callers.Go(func() {
				for ctx.Err() == nil {
					if err := h.client.Do(t.Context(), command...).Err(); err != nil {
						t.Errorf("%v through %s: %v", command, h.name, err)
						return
					}
				}
			})
		}
		for _, voters := range slices.Repeat(rosters, 4) {
			f.set(m[0], voters)
		}
	}
	through(m[0], m[:5], m[:3])
	through(f.edges[0], m[3:], m[:3])
}

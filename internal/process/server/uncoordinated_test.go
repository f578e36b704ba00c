package server_test

import (
	"slices"
	"sync"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
)

func statusOf(t *testing.T, p *local.Process) replica.Status {
	t.Helper()
	status, err := p.Client.Replica(localtest.Context(t), p.HTTP) // p.Status waits only a second
	must(t, err)
	return status
}

// withoutCoordinator returns four replicas whose coordinator is frozen, and that
// will not elect another for an hour. They get that timeout by a restart,
// because founding a cluster itself takes a few timeouts.
func withoutCoordinator(t *testing.T, prepare func(*local.Process)) (others []*local.Process, frozen *local.Process) {
	c := localtest.Start(t, local.Config{Replicas: 5, ServeFlags: []string{"--election-timeout", "1s"}})
	coordinator, err := c.Coordinator(localtest.Context(t))
	must(t, err)
	others = slices.DeleteFunc(slices.Clone(c.Replicas), func(p *local.Process) bool { return p == coordinator })
	for _, p := range others {
		p.Kill()
		p.Flags = slices.Concat(p.Flags, []string{"--election-timeout", "1h"})
		must(t, c.Start(localtest.Context(t)))
		prepare(p)
	}

	// A barrier in flight would conflict with everything until the election, so
	// the coordinator stops just after one, with the next a second away.
	for range 2 { // the first extension may be the end of prepare's
		base := statusOf(t, coordinator).Base
		eventually(t, "a barrier has passed everywhere", func() bool {
			return !slices.ContainsFunc(others, func(p *local.Process) bool { return statusOf(t, p).Base <= base })
		})
	}
	coordinator.Freeze() // a killed one closes its connections, and is replaced at once
	return others, coordinator
}

//suite:cores 6
func TestCommutingCommandsNeedNoCoordinator(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	const adds, debits = 50, 5
	budget := func(p *local.Process, i int) string { return p.Name + ":" + string(rune('a'+i)) }
	others, coordinator := withoutCoordinator(t, func(p *local.Process) {
		for i := range debits {
			set(t, connect(t, p), budget(p, i), 10)
		}
	})
	before := map[*local.Process]replica.Status{}
	for _, p := range others {
		before[p] = statusOf(t, p)
	}

	var senders sync.WaitGroup
	for _, p := range others {
		client := connect(t, p)
		senders.Go(func() {
			for i := range adds {
				if err := client.Do(t.Context(), "TH.ADD", "hot", 1).Err(); err != nil {
					t.Errorf("add %d through %s: %v", i, p.Name, err)
					return
				}
			}
			for i := range debits {
				if got, err := client.Do(t.Context(), "TH.DEBIT", budget(p, i), 3).Int64Slice(); !slices.Equal(got, []int64{1, 7}) {
					t.Errorf("debit %d through %s: %v, %v", i, p.Name, got, err)
				}
			}
		})
	}
	if senders.Wait(); t.Failed() {
		return
	}

	for p, was := range before {
		// The others' commands wait until they are settled.
		eventually(t, p.Name+" has applied its own", func() bool {
			return statusOf(t, p).CommandsApplied == was.CommandsApplied+adds+debits
		})
		if is := statusOf(t, p); is.Base != was.Base || is.Coordinator {
			t.Errorf("%s: a classic ballot ran: base %d became %d, coordinator: %v", p.Name, was.Base, is.Base, is.Coordinator)
		}
	}
	coordinator.Thaw()
	for p, was := range before {
		eventually(t, p.Name+" has applied them all", func() bool {
			return statusOf(t, p).CommandsApplied == was.CommandsApplied+4*(adds+debits)
		})
	}
}

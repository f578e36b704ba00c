package load

import (
	"context"
	"fmt"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/accountcheck/traffic"
	"github.com/tallyhouse/tallyhouse/test/outside/cluster"
	"github.com/tallyhouse/tallyhouse/test/outside/customers"
)

func (ld *Load) newAccounts() *traffic.Traffic {
	config := traffic.Config{Prefix: "customer:", Timed: ld.Timed, Tolerance: ld.Tolerance}
	if ld.cluster.Secure {
		config.Crowded = crowdedPrefix
	}
	return customers.Traffic(config, ld.ledger)
}

// meterAccounts is one client at a process. The Go clients take a part of its commands.
func (ld *Load) meterAccounts(ctx context.Context, id int) {
	resp, hangUp := customers.OverRESP(ld.cluster, true, id)
	defer hangUp()
	ports := []traffic.Port{resp, resp, resp, resp, customers.OverHTTP(ld.cluster, id)}
	for i, c := range ld.fronts.clients {
		ports = append(ports, traffic.GoClient(context.Background(), fmt.Sprint("client ", i), c, ld.cluster.Patience))
	}
	for ; ctx.Err() == nil; time.Sleep(customers.Pause(10 * ld.Rest)) {
		if !ld.lull.Load() && !ld.InFormat9() {
			ld.accounts.Step(Pick(ports...))
		}
	}
}

func (ld *Load) readAccounts() {
	port, hangUp := customers.OverRESP(ld.cluster, false, cluster.Replicas...)
	defer hangUp()
	if !ld.InFormat9() {
		ld.accounts.ReadBack(port, 4*ld.cluster.Patience)
	}
}

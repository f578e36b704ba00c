package load

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	ratelimit "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/tallyhouse/tallyhouse/internal/lab/accountcheck"
	"github.com/tallyhouse/tallyhouse/internal/lab/accountcheck/traffic"
	"github.com/tallyhouse/tallyhouse/test/outside/cluster"
	"github.com/tallyhouse/tallyhouse/test/outside/customers"
	"github.com/tallyhouse/tallyhouse/test/outside/history"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

func (ld *Load) newAccounts() *traffic.Traffic {
	config := traffic.Config{Prefix: "customer:", Timed: ld.Timed, Tolerance: ld.Tolerance, MayBeInFormat10: ld.cluster.OtherRelease != ""}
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
	if slices.Contains(cluster.Edges, id) {
		ports = append(ports, ld.accountsThroughEnvoy(id))
	}
	for ; ctx.Err() == nil; time.Sleep(customers.Pause(10 * ld.Rest)) {
		if !ld.lull.Load() {
			ld.accounts.Step(Pick(ports...))
		}
	}
}

func (ld *Load) accountsThroughEnvoy(edge int) traffic.Port {
	return traffic.Envoy(fmt.Sprint("at ", edge), func(all []traffic.Descriptor) (bool, accountcheck.Error) {
		request := &ratelimit.RateLimitRequest{Domain: "accounts"}
		for _, d := range all {
			descriptor := descriptorOf(d.Entries)
			descriptor.HitsAddend = wrapperspb.UInt64(d.Hits)
			request.Descriptors = append(request.Descriptors, descriptor)
		}
		reply, complaint := replyOfEnvoyService(ld.fronts.shouldRateLimit(ld.cluster.GRPC(edge), request))
		switch {
		case history.OutcomeOf(reply) == history.Unknown || strings.HasPrefix(complaint, "UNKNOWN"):
			return false, accountcheck.Lost
		case talk.IsError(reply):
			return false, accountcheck.Error(reply[1:])
		}
		return reply == "1", ""
	})
}

func (ld *Load) readAccounts() {
	port, hangUp := customers.OverRESP(ld.cluster, false, cluster.Replicas...)
	defer hangUp()
	ld.accounts.ReadBack(port, 4*ld.cluster.Patience)
}

package joining

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/discovery"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/localcopy"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

func TestAVoterThatKnowsOfLaterVotersDoesNotStopForStrangersAtEarlierAddresses(t *testing.T) {
	for newest, want := range map[uint64]error{1: ErrForeign, 3: nil} {
		n := &IdentityCheck{shared: new(shared.State), local: new(localcopy.Copy)}
		n.local.Paxos = paxos.New(paxos.Config{Replicas: 3, Timeouts: timeouts.Defaults(0), Rand: rand.New(rand.NewPCG(1, 2))}, paxos.Cover{})
		n.shared.Now, n.shared.Standing, n.shared.Membership.Voters.Epoch = time.Second, shared.Whole, 1
		n.shared.Handover = &shared.Handover{Newest: roster.Of(newest, []string{"a:7000", "d:7000", "e:7000"})}
		n.sources, n.beacons = discovery.NewSources(n.shared), new(beacon.Exchange)
		n.beacons.Names = lineage.NewCensus(3, time.Second, slog.New(slog.DiscardHandler))
		n.beacons.Names.SetOwn(lineage.Name{Founding: 1, Cluster: 1})
		for _, peer := range []int{1, 2} {
			n.beacons.Names.Hear(n.shared.Now, peer, lineage.Name{Founding: 1, Cluster: 2}, true)
		}
		if n.StopAmongForeigners(); n.shared.Err != want {
			t.Errorf("in epoch 1, and knowing of epoch %d: %v", newest, n.shared.Err)
		}
	}
}

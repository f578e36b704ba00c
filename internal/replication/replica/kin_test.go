package replica

import (
	"log/slog"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

func TestAVoterThatKnowsOfLaterVotersDoesNotStopForStrangersAtEarlierAddresses(t *testing.T) {
	for newest, want := range map[uint64]error{1: ErrForeign, 3: nil} {
		n := founder(0, "a:7000", "a:7000", "b:7000", "c:7000")
		n.now, n.standing, n.seat.voters.Epoch = time.Second, whole, 1
		n.Handover = &Handover{newest: roster.Of(newest, []string{"a:7000", "d:7000", "e:7000"})}
		n.scout, n.beacons = &scout{life: n.life}, new(beacon.Exchange)
		n.beacons.Names = lineage.NewCensus(3, time.Second, slog.New(slog.DiscardHandler))
		n.beacons.Names.SetOwn(lineage.Name{Founding: 1, Cluster: 1})
		for _, peer := range []int{1, 2} {
			n.beacons.Names.Hear(n.now, peer, lineage.Name{Founding: 1, Cluster: 2}, true)
		}
		if n.stopAmongForeigners(); n.err != want {
			t.Errorf("in epoch 1, and knowing of epoch %d: %v", newest, n.err)
		}
	}
}

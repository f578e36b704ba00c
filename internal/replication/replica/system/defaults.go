package system

import (
	"log/slog"
	"math/rand/v2"
	"runtime"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/bounds"
	"github.com/tallyhouse/tallyhouse/internal/replication/clock"
	"github.com/tallyhouse/tallyhouse/internal/replication/clock/sleep"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/marker"
)

// Settings are those of a voter on this machine whose operator has chosen nothing else. They lack a Folder.
func Settings(id int, peers []string, plan bounds.Bounds, log *slog.Logger) shared.Settings {
	return shared.Settings{
		Protocol: paxos.Config{
			ID: id, Replicas: len(peers), Timeouts: timeouts.Defaults(0), ExtensionPace: timeouts.ExtensionPace,
			HashKey: keyed.Random(), Secret: keyed.Random(), Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		},
		Peers: peers, Formats: format.Supported, Bounds: plan, BarrierEvery: timeouts.BarrierEvery, ScrubPeriod: timeouts.DefaultScrubPeriod,
		Timeout: timeouts.DefaultDeadline, GiveUp: timeouts.GiveUp, BatchPace: timeouts.BatchPace,
		Marker: new(marker.Memory), Totals: &shared.Totals{}, Handover: &shared.Handover{Generation: marker.Generation()}, Log: log,
		CleanupThreads: runtime.GOMAXPROCS(0) / 2, Generation: marker.Generation, Calendar: &clock.Calendar{Slept: sleep.Total},
	}
}

package admin

import (
	"slices"
	"strconv"

	"github.com/tallyhouse/tallyhouse/internal/base/latency"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
)

// Waits adds a histogram.
func (m Scrape) Waits(name, help string, h latency.Histogram, labels ...string) {
	m.Durations(name, help, latency.BoundsMicros[:], h.Counts[:], h.SumMicros, labels...)
}

// scrapeWaits gives what a replica's answers wait for, and the diagnosis that its own report allows.
func scrapeWaits(m Scrape, r *status.Report) {
	m.Waits("sync_duration_seconds", "Time that one write and sync of the log took.", r.SyncWaits)
	m.Waits("core_wait_seconds", "How long work waited for the replica's thread, because that had no core or was busy. It is sampled up to 40 times a second.", r.CoreWaits)

	if r.Following != nil {
		return // no answer waits for it
	}
	reports := make([]*status.Report, max(len(r.Peers), r.ID)+1)
	reports[r.ID] = r
	d := status.Diagnose(reports)
	slow := map[status.Part]bool{}
	var slowPeers []int
	for _, c := range d.Causes {
		if c.Replica == r.ID {
			slow[c.Part], slowPeers = true, append(slowPeers, c.Peers...)
		} else {
			slowPeers = append(slowPeers, c.Replica)
		}
	}

	m.Flag("answers_late", "Whether over 1% of this replica's answers took over 20 ms, in three of the last five seconds.", d.Late)
	for _, part := range []status.Part{status.Disk, status.Link, status.Cores} {
		m.Flag("slow", "Whether this replica's disk, its link to most peers, or its cores were slow in three of the last five seconds.", slow[part], "part", string(part))
	}
	for _, peer := range r.Peers {
		id := strconv.Itoa(peer.ID)
		m.Waits("peer_round_trip_seconds", "Time for a message to reach the peer and come back, with both ends' waits for cores.", peer.RoundTrips, "peer", id)
		m.Flag("peer_slow", "Whether round trips to the peer were slow in three of the last five seconds.", slices.Contains(slowPeers, peer.ID), "peer", id)
	}
}

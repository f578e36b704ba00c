package server

import (
	"math"
	"strconv"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/admin"
	"github.com/tallyhouse/tallyhouse/internal/process/audit"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/edge"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/resp"
)

func scrapeSecurity(m admin.Scrape, trail *audit.Log, expiry auth.Expiry) {
	for _, event := range audit.Events {
		count := trail.Count(event)
		m.Counter("audit_events_total", "Events for the audit log, written or not.", count.Events, "event", string(event))
		m.Counter("audit_lines_dropped_total", "Events that got no line in the audit log, because their party had had too many lines already.", count.Dropped, "event", string(event))
	}
	const ends = "When the first certificate in --tls-cert, or in --tls-ca, ends, as a Unix time; +Inf without that flag."
	m.Gauge("certificate_expiry_timestamp_seconds", ends, unixOrNever(expiry.Own), "certificate", "own")
	m.Gauge("certificate_expiry_timestamp_seconds", ends, unixOrNever(expiry.Authority), "certificate", "authority")
}

func unixOrNever(t time.Time) float64 {
	if t.IsZero() {
		return math.Inf(1)
	}
	return float64(t.Unix())
}

func scrapeRESP(m admin.Scrape, s resp.Stats) {
	m.Gauge("connections", "Open connections on --listen.", float64(s.Connections))
	m.Gauge("connection_buffer_bytes", "Memory held for connections on every port, apart from HTTP requests.", float64(s.BufferBytes))
	m.Counter("connections_accepted_total", "Connections accepted.", s.Accepted)

	const dropped = "Connections that this process ended or turned away."
	m.Counter("connections_dropped_total", dropped, s.Rejected, "reason", "too_many")
	m.Counter("connections_dropped_total", dropped, s.ClosedIdle, "reason", "idle")
	m.Counter("connections_dropped_total", dropped, s.ClosedStalled, "reason", "stalled")
	m.Counter("connections_dropped_total", dropped, s.ProtocolErrors, "reason", "protocol")

	m.Counter("resp_commands_total", "RESP commands read.", s.Commands)
	m.Counter("resp_commands_refused_total", "RESP commands that were invalid or not allowed.", s.Refused)
	m.Counter("resp_auth_failures_total", "Wrong credentials shown over RESP.", s.AuthFailures)
}

func scrapeEdge(m admin.Scrape, s edge.Stats) {
	const failed, resent = "Commands for which the edge got no outcome.", "Copies of a command after its first."
	m.Counter("edge_commands_total", "Commands taken from gateways.", s.Commands)
	m.Counter("edge_commands_failed_total", failed, s.Shed, "reason", "shed")
	m.Counter("edge_commands_failed_total", failed, s.Unknown, "reason", "unknown")
	m.Counter("edge_commands_chained_total", "Commands that were sent without waiting for earlier ones on their keys.", s.Chained)
	m.Counter("edge_chains_broken_total", "Copies of commands that came back because an earlier one on their keys had not run, or because they needed a runner.", s.ChainsBroken)
	m.Counter("edge_withdrawals_total", "Refused commands of which the replicas were asked whether another copy had run.", s.Withdrawals)
	m.Counter("edge_resends_total", resent, s.Hedges, "reason", "hedge")
	m.Counter("edge_resends_total", resent, s.Probes, "reason", "probe")
	m.Counter("edge_resends_total", resent, s.Reroutes, "reason", "reroute")
	m.Counter("edge_resends_total", resent, s.Retries, "reason", "retry")
	m.Counter("edge_packs_total", "Packets of commands sent to the replicas.", s.Packs)

	m.Gauge("edge_queued_commands", "Commands waiting to be sent.", float64(s.Queued))
	m.Gauge("edge_in_flight_commands", "Commands sent and not yet answered.", float64(s.InFlight))
	m.Flag("edge_overloaded", "Whether the edge is shedding load.", s.Overloaded)
	m.Gauge("edge_round_trip_seconds", "Smoothed time from sending a command to its reply.", s.RoundTrip.Seconds())

	for i, g := range s.Groups {
		group := strconv.Itoa(i)
		m.Flag("edge_group_ready", "Whether the group, by its place in --replicas, is answering.", g.Ready, "group", group)
		m.Counter("edge_group_commands_total", "Commands taken for the group.", g.Commands, "group", group)
		m.Counter("edge_group_commands_failed_total", "Commands for the group that got no outcome.", g.Shed+g.Unknown, "group", group)
	}
	for _, r := range s.Replicas {
		m.Flag("edge_replica_usable", "Whether the replica is connected, ready and answering.", r.Usable, "replica", r.Address)
		m.Counter("edge_replica_commands_total", "Commands sent to the replica, copies included.", r.Sent, "replica", r.Address)
	}
}

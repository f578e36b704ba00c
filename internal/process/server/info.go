package server

import (
	"fmt"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/serving/edge"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/resp"
)

func replicaInfo(s replica.Status) []resp.Field {
	fields := []resp.Field{
		field("role", s.Role),
		field("coordinator", s.Coordinator),
		field("ready", s.Ready),
		field("not_ready_reason", s.NotReady),
		field("clock_offset_seconds", s.ClockOffsetSeconds),
		field("replica_id", s.ID),
		field("incarnation", s.Incarnation),
		field("format", s.Format),
		field("newest_format", s.NewestFormat),
		field("base", s.Base),
		field("keys", s.Keys),
		field("fullness", s.Fullness),
		field("sessions_fullness", s.SessionsFullness),
		field("refuses_new_sessions", s.RefusesNewSessions),
		field("commands_fast", s.CommandsFast),
		field("commands_classic", s.CommandsClassic),
		field("commands_applied", s.CommandsApplied),
		field("commands_divided", s.CommandsDivided),
		field("checkpoint_id", s.CheckpointID),
		field("checkpoint_digest", s.CheckpointDigest),
		field("checkpoint_active", s.CheckpointActive),
		field("checkpoints", s.Checkpoints),
		field("deltas", s.Deltas),
		field("changes_bytes", s.ChangesBytes),
		field("merge_backlog", s.MergeBacklog),
		field("merge_backlog_bytes", s.MergeBacklogBytes),
		field("state_written_bytes", s.StateWrittenBytes),
		field("state_fetched_bytes", s.FetchedBytes),
		field("scrub_age_seconds", s.ScrubAgeSeconds),
		field("repairs", s.Repairs),
		field("disk_bytes", s.DiskBytes),
		field("max_disk_bytes", s.MaxDiskBytes),
		field("history_bytes", s.UnsavedLogBytes),
		field("max_history_bytes", s.MaxUnsavedLogBytes),
	}
	if g := s.Group; g != nil {
		fields = append(fields, field("store", g.Store), field("slots", g.Slots))
	}
	fields = append(fields, field("epoch", s.Epoch))
	if s.Following != nil {
		fields = append(fields, field("lag_seconds", s.Following.LagSeconds))
	} else {
		fields = append(fields, field("followers", len(s.Followers)))
	}
	for i, f := range s.Followers {
		ready := field("ready", f.NotReady == health.None).Value
		fields = append(fields, field(fmt.Sprint("follower", i), fmt.Sprintf("address=%s,ready=%s,base=%d,lag_seconds=%.3f", f.Address, ready, f.Base, f.LagSeconds)))
	}
	if c := s.CatchUp; c != nil {
		fields = append(fields,
			field("catch_up_stage", c.Stage),
			field("catch_up_done", c.Done),
			field("catch_up_total", c.Total),
			field("catch_up_seconds_left", c.SecondsLeft),
			field("catch_up_not_gaining", c.NotGaining))
	}
	return fields
}

func edgeInfo(s edge.Stats) []resp.Field {
	fields := []resp.Field{
		field("role", "edge"),
		field("ready", s.NotReady == health.None),
		field("not_ready_reason", s.NotReady),
		field("commands", s.Commands),
		field("commands_shed", s.Shed),
		field("commands_unknown", s.Unknown),
		field("commands_resent", s.Hedges+s.Probes+s.Reroutes+s.Retries),
		field("commands_chained", s.Chained),
		field("chains_broken", s.ChainsBroken),
		field("packs", s.Packs),
		field("queued", s.Queued),
		field("in_flight", s.InFlight),
		field("in_flight_limit", s.Limit),
		field("overloaded", s.Overloaded),
		field("round_trip_ms", s.RoundTrip.Seconds()*1000),
	}
	if s.Fault != nil {
		fields = append(fields, field("groups_fault", s.Fault))
	}
	for i, g := range s.Groups {
		slots := strings.ReplaceAll(g.Slots, ",", " ")
		fields = append(fields, field(fmt.Sprint("group", i), fmt.Sprintf("slots=%s,ready=%s,commands=%d", slots, field("", g.Ready).Value, g.Commands)))
	}
	for i, r := range s.Replicas {
		fields = append(fields, field(fmt.Sprint("replica", i), fmt.Sprintf("address=%s,health=%s,sent=%d", r.Address, r.Health, r.Sent)))
	}
	return fields
}

// field writes a value as Redis would.
func field(name string, value any) resp.Field {
	switch v := value.(type) {
	case bool:
		value = map[bool]int{true: 1}[v]
	case float64:
		value = fmt.Sprintf("%.3f", v)
	}
	return resp.Field{Name: name, Value: fmt.Sprint(value)}
}

package admin

import (
	"math"
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/latency"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/localcopy"
)

func (s *server) metrics() userHandler {
	s.Metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	s.Metrics.MustRegister(Collector(s.scrapeProcess))
	if s.Replica != nil {
		s.Metrics.MustRegister(Collector(func(m Scrape) { scrapeReplica(m, s.Replica.Status()) }))
	}
	return func(w http.ResponseWriter, r *http.Request, user *auth.User) {
		visible := prometheus.Gatherers{s.Metrics, s.tenantMetrics(user)}
		if s.MetricsFor != nil {
			visible = append(visible, s.MetricsFor(user))
		}
		if s.Replica != nil && s.Users.Tenants() != nil {
			room := prometheus.NewRegistry()
			room.MustRegister(Collector(func(m Scrape) { scrapeTenantRoom(m, s.roomSeenBy(user, s.Replica.Status().TenantRoom)) }))
			visible = append(visible, room)
		}
		promhttp.HandlerFor(visible, promhttp.HandlerOpts{}).ServeHTTP(w, r)
	}
}

func (s *server) scrapeProcess(m Scrape) {
	kind, reasons := "edge", health.EdgeReasons
	if s.follows() {
		kind, reasons = "follower", health.FollowerReasons
	} else if s.Replica != nil {
		kind, reasons = "replica", health.ReplicaReasons
	}
	m.Gauge("build_info", "Always 1; the labels say what this process is.", 1, "version", s.Version, "kind", kind)
	notReady := s.NotReady()
	m.Flag("ready", "Whether ordinary writes can succeed through this process, or a follower could take a voter's place.", notReady == health.None)
	for _, reason := range reasons {
		m.Flag("not_ready", "Whether this is the reason why the process is not ready.", reason == notReady, "reason", string(reason))
	}
}

func scrapeReplica(m Scrape, s replica.Status) {
	scrapeProtocol(m, s)
	scrapeCommands(m, s)
	scrapeBounds(m, s)
	scrapeSavedState(m, s)
	scrapeFollowers(m, s)

	var progress localcopy.CatchUp
	if s.CatchUp != nil {
		progress = *s.CatchUp
	}
	if progress.NotGaining {
		progress.SecondsLeft = math.Inf(1)
	}
	m.Gauge("catch_up_remaining_seconds", "Estimated time left in this stage of catching up; +Inf while it is not gaining, and 0 on a voter.", progress.SecondsLeft)
}

func scrapeProtocol(m Scrape, s replica.Status) {
	m.Flag("voter", "Whether this replica votes, rather than catches up.", s.Role == replica.RoleVoter)
	m.Flag("coordinator", "Whether this replica is the coordinator.", s.Coordinator)
	m.Gauge("incarnation", "A number that rises each time this replica starts, or fetches the keys from its peers.", float64(s.Incarnation))
	m.Gauge("format", "The format in force here, or 0 until that is known.", float64(s.Format))
	m.Gauge("newest_format", "The newest format that this replica's release has. It is used once it has been activated.", float64(s.NewestFormat))
	m.Gauge("base_extensions", "Rounds of agreement applied here. The difference between two replicas is the lag.", float64(s.Base))
	m.Gauge("clock_offset_seconds", "How far the cluster's time is ahead of this machine's clock.", s.ClockOffsetSeconds)
	m.Counter("elections_total", "Elections that this replica stood in.", s.Elections)
	m.Counter("syncs_total", "Syncs of the log.", s.Syncs)
	m.Seconds("sync_seconds_total", "Time that syncs of the log took.", s.SyncMicros)

	size := s.ID + 1
	for _, peer := range s.Peers {
		size = max(size, peer.ID+1)
		m.Flag("peer_reachable", "Whether this replica hears from the peer.", peer.Reachable, "peer", strconv.Itoa(peer.ID))
	}
	m.Gauge("replicas", "Size of the cluster.", float64(size))
	m.Gauge("epoch", "How many times the cluster's voters have been changed, by an operator or for a spare.", float64(s.Epoch))
}

func scrapeFollowers(m Scrape, s replica.Status) {
	var ready, spares int
	var lag float64
	for _, f := range s.Followers {
		if lag = max(lag, f.LagSeconds); f.NotReady == health.None {
			ready++
		}
		if f.NotReady == health.None && f.SpareAfterSeconds > 0 {
			spares++
		}
	}
	if s.Following != nil {
		lag = s.Following.LagSeconds
	}
	const connected = "Followers that are connected to this replica."
	m.Gauge("followers", connected, float64(ready), "state", "ready")
	m.Gauge("followers", connected, float64(len(s.Followers)-ready), "state", "not_ready")
	m.Gauge("spares", "Followers of this replica that are ready to take a dead voter's place.", float64(spares))
	m.Gauge("follower_lag_seconds", "On a follower, the age of its copy. On a voter, the highest among its followers.", lag)
}

func scrapeCommands(m Scrape, s replica.Status) {
	const learned, failed = "Commands that this replica received: fast if they were answered without waiting for the coordinator, and otherwise classic.", "Commands that got an error from this replica, other than for a tenant's share."
	m.Counter("commands_total", learned, s.CommandsFast, "ballot", "fast")
	m.Counter("commands_total", learned, s.CommandsClassic, "ballot", "classic")
	m.Counter("commands_failed_total", failed, s.CommandsShed, "reason", "shed")
	m.Counter("commands_failed_total", failed, s.CommandsOOM, "reason", "oom")
	m.Counter("commands_failed_total", failed, s.CommandsUnknown, "reason", "unknown")
	m.Counter("scripts_total", "Scripts, and commands on strings, hashes, lists and sorted sets, that were run here.", s.Calls)
	m.Counter("script_conflicts_total", "Runs of scripts that found their keys changed, and were repeated.", s.CallConflicts)
	m.Counter("scripts_aborted_total", "Scripts that passed a limit, and wrote nothing.", s.CallsAborted)
	m.Counter("commands_applied_total", "Commands applied here, whichever replica received them.", s.CommandsApplied)
	m.Counter("commands_divided_total", "Commands on accounts that were divided among the threads of --apply-threads.", s.CommandsDivided)
	m.Durations("command_duration_seconds", "Time from a command's arrival at this replica to its answer.",
		latency.BoundsMicros[:], s.Latency[:], s.LatencySumMicros)
}

func scrapeBounds(m Scrape, s replica.Status) {
	m.Gauge("keys", "Keys stored.", float64(s.Keys))
	m.Gauge("fullness_ratio", "Share of the room for keys that is taken, leaving out tenants' shares. At 1, new keys outside those get OOM.", s.Fullness)
	m.Gauge("room_for_shares_bytes", "The most that the tenants' shares may add up to.", float64(s.RoomForSharesBytes))
	m.Flag("shares_overbooked", "Whether the tenants' shares add up to more than there is room for, so that no room is kept for any.", s.SharesOverbooked)
	m.Gauge("sessions_fullness_ratio", "Share of the room for client sessions that is taken. One user may take half.", s.SessionsFullness)
	const refusing = "Whether this replica, ready or not, has no room for new keys, or for new client sessions."
	m.Flag("refusing", refusing, s.RefusesNewKeys(), "what", "new_keys")
	m.Flag("refusing", refusing, s.RefusesNewSessions, "what", "new_sessions")
	m.Gauge("disk_bytes", "Size of all files.", float64(s.DiskBytes))
	m.Gauge("max_disk_bytes", "The bound on all files.", float64(s.MaxDiskBytes))
	m.Gauge("unsaved_log_bytes", "Log whose changes are not yet in the saved state.", float64(s.UnsavedLogBytes))
	m.Gauge("max_unsaved_log_bytes", "The unsaved log at which commands get TRYAGAIN.", float64(s.MaxUnsavedLogBytes))
	m.Gauge("max_memory_bytes", "The bound on process_resident_memory_bytes.", float64(s.MaxMemoryBytes))
}

func scrapeSavedState(m Scrape, s replica.Status) {
	m.Gauge("changes_bytes", "Memory taken by changes that are not yet saved in a delta.", float64(s.ChangesBytes))
	m.Counter("deltas_total", "Deltas written here: files of the changes between checkpoints.", s.Deltas)
	m.Gauge("merge_backlog_bytes", "Deltas that are not yet merged into the saved keys.", float64(s.MergeBacklogBytes))
	m.Gauge("merge_backlog_ratio", "Share of their room that unmerged deltas take. At 1, commands wait for the merge.", s.MergeBacklog)
	m.Counter("checkpoints_total", "Checkpoints that have ended here.", s.Checkpoints)
	m.Gauge("checkpoint_id", "The newest checkpoint that has been merged here.", float64(s.CheckpointID))
	m.Flag("checkpoint_active", "Whether a checkpoint is under way, which merges the saved changes into the saved keys.", s.CheckpointActive)
	m.Counter("state_written_bytes_total", "Bytes written for deltas, merges and catch-ups. The log is not counted.", uint64(s.StateWrittenBytes))
	m.Counter("state_fetched_bytes_total", "Bytes of the peers' states that catch-ups have received.", s.FetchedBytes)
	m.Gauge("scrub_age_seconds", "Time since the scrub last finished checking every key, in memory and on disk.", s.ScrubAgeSeconds)
	m.Gauge("scrub_period_seconds", "How often the scrub should go round.", s.ScrubPeriodSeconds)
	m.Counter("repairs_total", "Damaged parts of the folder that were found and written again.", s.Repairs)
}

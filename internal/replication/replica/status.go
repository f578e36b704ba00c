package replica

import (
	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/latency"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/localcopy"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// The values of Status.Role.
const (
	RoleVoter      = "voter"
	RoleCatchingUp = "catching_up"
	RoleFollower   = "follower"
)

// Status is a replica's view of itself and its peers at one moment. INFO, the
// metrics, the status page and the status command are all drawn from it.
type Status struct {
	// ID is -1 for a follower.
	ID          int    `json:"id"`
	Cluster     string `json:"cluster"`
	Incarnation uint32 `json:"incarnation"`
	Role        string `json:"role"`
	Coordinator bool   `json:"coordinator"`
	// Address is its peer port. Voters are the newest that it knows of, by id, and Epoch counts the changes that led to them.
	Address string           `json:"address,omitempty"`
	Voters  []roster.Contact `json:"voters,omitempty"`
	Epoch   uint64           `json:"epoch"`
	// Format is the one in force here, or zero until that is known. NewestFormat is the newest that this release has.
	Format       format.Number `json:"format"`
	NewestFormat format.Number `json:"newest_format"`
	// Ready means that an ordinary write would succeed, or that a follower could take a voter's place. If not, NotReady says why.
	Ready    bool          `json:"ready"`
	NotReady health.Reason `json:"not_ready,omitempty"`
	// Halt is set if that reason is health.Halted.
	Halt *shared.Halt `json:"halt,omitempty"`
	// ClockOffsetSeconds is how far the cluster's time is ahead of this machine's clock.
	ClockOffsetSeconds float64 `json:"clock_offset_seconds"`
	// Base counts the extensions applied here.
	Base uint64 `json:"base"`
	Keys int64  `json:"keys"`

	// This replica's own proposals, by how it learned them.
	CommandsFast    uint64 `json:"commands_fast"`
	CommandsClassic uint64 `json:"commands_classic"`
	// CommandsApplied counts the commands of every lane.
	CommandsApplied uint64 `json:"commands_applied"`
	// CommandsDivided are those of them that were divided among the threads that apply commands on accounts, since the keys were loaded.
	CommandsDivided uint64 `json:"commands_divided"`
	// Commands answered with TRYAGAIN, LOADING or CLUSTERDOWN; with OOM; with UNKNOWN.
	CommandsShed    uint64 `json:"commands_shed"`
	CommandsOOM     uint64 `json:"commands_oom"`
	CommandsUnknown uint64 `json:"commands_unknown"`
	// Calls are the commands that this replica's runner has taken. CallConflicts counts
	// the runs that found their keys changed, and CallsAborted the calls that passed a limit.
	Calls         uint64 `json:"calls"`
	CallConflicts uint64 `json:"call_conflicts"`
	CallsAborted  uint64 `json:"calls_aborted"`
	Elections     uint64 `json:"elections"`
	Syncs         uint64 `json:"syncs"`
	// SyncMicros is the time that those syncs took.
	SyncMicros uint64 `json:"sync_micros"`
	// Latency counts own proposals by the time from arrival to answer.
	Latency          latency.Counts `json:"latency"`
	LatencySumMicros uint64         `json:"latency_sum_micros"`
	// SyncWaits has each sync of the log, and CoreWaits samples of how long work waits for the replica's thread.
	SyncWaits latency.Histogram `json:"sync_waits"`
	CoreWaits latency.Histogram `json:"core_waits"`

	// The newest checkpoint that has been merged here.
	CheckpointID     uint64 `json:"checkpoint_id"`
	CheckpointDigest string `json:"checkpoint_digest"`
	CheckpointActive bool   `json:"checkpoint_active"`
	Checkpoints      uint64 `json:"checkpoints"`
	Deltas           uint64 `json:"deltas"`
	// MergeBacklogBytes is the deltas that are not merged yet, and MergeBacklog
	// the share of their room that they take. At 1, commands wait for the merge.
	MergeBacklogBytes int64   `json:"merge_backlog_bytes"`
	MergeBacklog      float64 `json:"merge_backlog"`
	// ChangesBytes is the memory of the changes that are not saved yet, and PeakChangesBytes the most that it has been.
	ChangesBytes     int64 `json:"changes_bytes"`
	PeakChangesBytes int64 `json:"peak_changes_bytes"`
	// StateWrittenBytes is what deltas and merges have written since the folder was opened.
	StateWrittenBytes int64 `json:"state_written_bytes"`
	// FetchedBytes is what catch-ups have received of peers' states.
	FetchedBytes uint64 `json:"fetched_bytes"`
	// ScrubAgeSeconds is the time since all keys had last been checked, which should
	// happen every ScrubPeriodSeconds. Repairs counts what was found damaged.
	ScrubAgeSeconds    float64 `json:"scrub_age_seconds"`
	ScrubPeriodSeconds float64 `json:"scrub_period_seconds"`
	Repairs            uint64  `json:"repairs"`

	DiskBytes    int64 `json:"disk_bytes"`
	MaxDiskBytes int64 `json:"max_disk_bytes"`
	// UnsavedLogBytes is the part of the log that is not in the saved state. In JSON it
	// has the name that it has in INFO, which clients rely on.
	UnsavedLogBytes    int64 `json:"history_bytes"`
	MaxUnsavedLogBytes int64 `json:"max_history_bytes"`
	MaxMemoryBytes     int64 `json:"max_memory_bytes"`
	// Fullness is the share of the room for keys that is taken. At 1, new keys get OOM.
	Fullness float64 `json:"fullness"`
	// SessionsFullness is the same for client sessions, of which one user may take half.
	SessionsFullness float64 `json:"sessions_fullness"`
	// RefusesNewSessions means that no user can start one. Running edges go on.
	RefusesNewSessions bool `json:"refuses_new_sessions"`

	// TenantRoom has every configured tenant. RoomForSharesBytes is the most that their shares may
	// add up to. SharesOverbooked means that they are more, so that no room is kept for any.
	TenantRoom         []TenantRoom `json:"tenant_room,omitempty"`
	RoomForSharesBytes int64        `json:"room_for_shares_bytes"`
	SharesOverbooked   bool         `json:"shares_overbooked,omitempty"`

	// Group is there if the cluster is one of several in a store.
	Group *Group `json:"group,omitempty"`
	// Plans is the same wherever the plans are.
	Plans uint64 `json:"plans_hash,omitempty,string"`
	// Split is the stage of one that is under way.
	Split string `json:"split,omitempty"`

	CatchUp *localcopy.CatchUp `json:"catch_up,omitempty"`
	Peers   []PeerStatus       `json:"peers"`
	HotKeys []localcopy.HotKey `json:"hot_keys,omitempty"`

	// Followers are those that are connected to a voter, and Following is what a follower tells the voters.
	Followers []FollowerStatus `json:"followers,omitempty"`
	Following *FollowerStatus  `json:"following,omitempty"`
}

// FollowerStatus is a follower's account of itself.
type FollowerStatus struct {
	// Address is its peer port.
	Address string `json:"address"`
	Base    uint64 `json:"base"`
	// LagSeconds is how long ago a serving voter had settled nothing that it lacks.
	LagSeconds   float64       `json:"lag_seconds"`
	NotReady     health.Reason `json:"not_ready,omitempty"`
	NewestFormat format.Number `json:"newest_format"`
	// SpareAfterSeconds is zero unless it is a spare.
	SpareAfterSeconds float64 `json:"spare_after_seconds,omitempty"`
}

// RefusesNewKeys reports whether the room for keys is all taken. The replica is
// still ready, since it serves the keys that it has.
func (s Status) RefusesNewKeys() bool { return s.Fullness >= 1 }

// PeerStatus is what a replica last heard from another.
type PeerStatus struct {
	ID          int    `json:"id"`
	Reachable   bool   `json:"reachable"`
	Voter       bool   `json:"voter"`
	Coordinator bool   `json:"coordinator"`
	Base        uint64 `json:"base"`
	// NewestFormat is the newest that its release has.
	NewestFormat format.Number `json:"newest_format"`
	// RoundTrips are those of the beacons, since this incarnation began.
	RoundTrips latency.Histogram `json:"round_trips"`
}

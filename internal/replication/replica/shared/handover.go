package shared

import (
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// Learn keeps the newest roster.
func (h *Handover) Learn(r roster.Roster) (isNews bool) {
	if isNews = r.Epoch > h.Newest.Epoch || h.Newest.Members == nil && r.Members != nil; isNews {
		h.Newest = r
	}
	return isNews
}

// A fetched state is loaded by the next Node, and the peers' logs may not last that long. That Node must then fetch
// a state too, and to load it would take as long again. So it leaves its machine to the one after it, which applies only what
// has changed. Each such round is shorter than the last, since the changes are fewer than the commands that made them.

// UsedMachine has the history of a cover, which includes the cut SavedAt.
type UsedMachine struct {
	*quota.Machine
	Cover   paxos.Cover
	SavedAt uint64
}

// DropUsedMachine follows an Open that has not come as far as reuse.
func (h *Handover) DropUsedMachine() {
	if h.Used != nil {
		h.Used.Close()
		h.Used = nil
	}
}

// Handover is what a Node leaves for the next one in the same process, besides the folder.
type Handover struct {
	// First is the process's Membership in the first epoch, and Newest the last voters that it has heard of.
	First  Membership
	Newest roster.Roster
	// LabelID is the label's, or else the flags'. The marker goes by that, so a folder that is rebuilt keeps it.
	LabelID int
	// HeardOf is the cluster whose voters a blank Node has taken for its own.
	HeardOf lineage.Name
	duties  atomic.Pointer[Duties]
	// HaltedAt is a base that the machine could not reach. Only a state from there on will do.
	HaltedAt uint64
	// Filling lasts from when one of them has installed a state, or has begun with none, until one is ready.
	Filling bool
	// Used is the last one's machine, if the next may reuse it.
	Used *UsedMachine
	// Outrun may spare the first of them a load.
	Outrun Outrun
	// Joined is set once any of them has joined.
	Joined bool
	// Vouched means that an operator has just said that the folder is not an old copy.
	Vouched bool
	// Generation is the machine's when the Marker was last known to be of this boot.
	Generation uint64
	// CurrentAt is when a follower's copy was last current, or else zero, which is when the process began.
	CurrentAt time.Duration
	// Damage is what was last logged of a folder that cannot be opened.
	Damage string
	// History is shared, so that a stream goes on while a fetched state is loaded.
	History *catchup.HistoryReader
	// Format is the highest that is known to have been chosen. The replica may hold
	// batches or bundles of it before its own base has got there.
	Format format.Highest
	Path   propose.Handover
	// Child is the name of the group that one of them has founded, though perhaps not durably.
	Child lineage.Name
	// Fences are the clusters that this one has replaced. The list only grows.
	Fences []follow.Fence
	// FenceAsks is how many more times each voter is to be asked for its own.
	FenceAsks [paxos.MaxReplicas]int
}

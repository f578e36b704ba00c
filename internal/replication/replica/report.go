package replica

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/settings/size"
	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/localcopy"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/state/executor"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/room"
)

// reporter logs what an operator would want to know: a change of role, a stall,
// and the progress of catching up. Nothing depends on it but the Status.
type reporter struct {
	shared    *shared.State
	paxos     *paxos.Node
	executor  *executor.Executor
	admission *room.Admission
	readiness *readiness
	fetcher   *localcopy.Fetcher

	// reported, stall and overbooked are what the log last heard of.
	reported         paxos.State
	stall            health.Reason
	overbooked       bool
	meter            catchup.Meter
	progressLoggedAt time.Duration
	// remindAt is when to say that it waits for more replicas. It is zero while it does not.
	remindAt time.Duration
}

// report logs what has changed since its last call.
func (r *reporter) report() {
	was, is := r.reported, r.paxos.State()
	r.reported = is
	r.shared.Totals.Elections += is.Elections - was.Elections
	if is.Stale && !was.Stale {
		r.shared.Log.Error("the folder is older than this machine or the other replicas remember it; it will not vote until it has rejoined")
	}
	if is.FromDisk && !was.FromDisk {
		r.shared.Log.Info("too few other replicas are voting; voting from disk")
	}
	if is.Member && !was.Member {
		r.shared.Log.Info("joined", "incarnation", is.Incarnation.Count(), "keys", r.executor.Summary().Keys)
	}
	if is.Coordinator != was.Coordinator {
		r.shared.Log.Info("coordination changed hands", "coordinator", is.Coordinator)
	}
	r.reportShares()
	r.reportStall()
	r.reportWait()
	r.reportProgress()
}

func (r *reporter) reportShares() {
	was, is := r.overbooked, !r.admission.SharesFit(r.executor.Summary())
	r.overbooked = is
	if is && !was {
		r.shared.Log.Error("the tenants' shares add up to more than the bounds have room for; each is still a limit, but no room is kept for any",
			"room_for_shares", size.Format(r.admission.RoomForShares()))
	} else if was && !is {
		r.shared.Log.Info("the tenants' shares fit the bounds again")
	}
}

func (r *reporter) reportStall() {
	was, is := r.stall, r.readiness.notReady()
	r.stall = is
	if is.Stalled() && is != was {
		r.shared.Log.Error("writes are not getting through", "reason", is.Explain())
	} else if was.Stalled() && is == health.None {
		r.shared.Log.Info("writes are getting through again")
	}
}

// reportWait keeps quiet for a moment, in which the others of a cold start may still come.
func (r *reporter) reportWait() {
	const remindEvery = time.Minute
	switch {
	case !r.readiness.awaitsMore():
		r.remindAt = 0
	case r.remindAt == 0:
		r.remindAt = r.shared.Now + timeouts.Overdue
	case r.shared.Now >= r.remindAt:
		r.remindAt = r.shared.Now + remindEvery
		r.shared.Log.Warn("waiting for more replicas", "absent", r.paxos.Absent().IDs(), "lost", r.paxos.LostDisks().IDs(), "reason", health.Unverified.Explain())
	}
}

// reportProgress feeds the estimate, and logs it now and then.
func (r *reporter) reportProgress() {
	c := r.progress()
	if c == nil {
		r.meter, r.progressLoggedAt = catchup.Meter{}, r.shared.Now
		return
	}
	unit, gap := c.Stage, float64(c.Total-c.Done)
	if r.shared.Standing == shared.Fetching {
		unit, gap = r.fetcher.Gap()
	}
	r.meter.Note(r.shared.Now, unit, gap)
	if r.shared.Now-r.progressLoggedAt > timeouts.LogProgressEvery && !r.readiness.awaitsMore() {
		r.progressLoggedAt = r.shared.Now
		r.shared.Log.Info("catching up", "stage", c.Stage, "done", c.Done, "total", c.Total, "seconds_left", int(c.SecondsLeft), "not_gaining", c.NotGaining)
	}
}

// progress returns nil for a replica that has nothing to catch up on.
func (r *reporter) progress() *localcopy.CatchUp {
	state := r.paxos.State()
	c := r.fetcher.Progress(state.CaughtUp, r.paxos.FurthestBase())
	if c == nil && (state.Member || r.shared.Now < r.shared.ExcusedUntil) {
		return nil
	}
	if c == nil {
		c = &localcopy.CatchUp{Stage: "joining", Done: state.Base, Total: state.Base}
	}
	estimate := r.meter.Estimate()
	c.SecondsLeft, c.NotGaining = estimate.Left.Seconds(), estimate.NotGaining
	return c
}

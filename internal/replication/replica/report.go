package replica

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/settings/size"
	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/state/executor"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// reporter logs what an operator would want to know: a change of role, a stall,
// and the progress of catching up. Nothing depends on it but the Status.
type reporter struct {
	*life
	paxos     *paxos.Node
	executor  *executor.Executor
	admission *quota.Admission
	readiness *readiness
	fetcher   *fetcher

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
	r.Totals.elections += is.Elections - was.Elections
	if is.Stale && !was.Stale {
		r.Log.Error("the folder is older than this machine or the other replicas remember it; it will not vote until it has rejoined")
	}
	if is.FromDisk && !was.FromDisk {
		r.Log.Info("too few other replicas are voting; voting from disk")
	}
	if is.Member && !was.Member {
		r.Log.Info("joined", "incarnation", is.Incarnation.Count(), "keys", r.executor.Summary().Keys)
	}
	if is.Coordinator != was.Coordinator {
		r.Log.Info("coordination changed hands", "coordinator", is.Coordinator)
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
		r.Log.Error("the tenants' shares add up to more than the bounds have room for; each is still a limit, but no room is kept for any",
			"room_for_shares", size.Format(r.admission.RoomForShares()))
	} else if was && !is {
		r.Log.Info("the tenants' shares fit the bounds again")
	}
}

func (r *reporter) reportStall() {
	was, is := r.stall, r.readiness.notReady()
	r.stall = is
	if is.Stalled() && is != was {
		r.Log.Error("writes are not getting through", "reason", is.Explain())
	} else if was.Stalled() && is == health.None {
		r.Log.Info("writes are getting through again")
	}
}

// reportWait keeps quiet for a moment, in which the others of a cold start may still come.
func (r *reporter) reportWait() {
	const remindEvery = time.Minute
	switch {
	case !r.readiness.awaitsMore():
		r.remindAt = 0
	case r.remindAt == 0:
		r.remindAt = r.now + timeouts.Overdue
	case r.now >= r.remindAt:
		r.remindAt = r.now + remindEvery
		r.Log.Warn("waiting for more replicas", "absent", r.paxos.Absent().IDs(), "lost", r.paxos.LostDisks().IDs(), "reason", health.Unverified.Explain())
	}
}

// reportProgress feeds the estimate, and logs it now and then.
func (r *reporter) reportProgress() {
	c := r.progress()
	if c == nil {
		r.meter, r.progressLoggedAt = catchup.Meter{}, r.now
		return
	}
	unit, gap := c.Stage, float64(c.Total-c.Done)
	if r.standing == fetching {
		unit, gap = r.fetcher.gap()
	}
	r.meter.Note(r.now, unit, gap)
	if r.now-r.progressLoggedAt > timeouts.LogProgressEvery && !r.readiness.awaitsMore() {
		r.progressLoggedAt = r.now
		r.Log.Info("catching up", "stage", c.Stage, "done", c.Done, "total", c.Total, "seconds_left", int(c.SecondsLeft), "not_gaining", c.NotGaining)
	}
}

// progress returns nil for a replica that has nothing to catch up on.
func (r *reporter) progress() *CatchUp {
	state := r.paxos.State()
	c := r.fetcher.progress(state.CaughtUp, r.paxos.FurthestBase())
	if c == nil && (state.Member || r.now < r.excusedUntil) {
		return nil
	}
	if c == nil {
		c = &CatchUp{Stage: "joining", Done: state.Base, Total: state.Base}
	}
	estimate := r.meter.Estimate()
	c.SecondsLeft, c.NotGaining = estimate.Left.Seconds(), estimate.NotGaining
	return c
}

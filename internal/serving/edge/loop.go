package edge

import (
	"context"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
)

// drive has the loop run the session client until ctx ends.
func (e *Edge) drive(ctx context.Context) {
	var m mail
	defer context.AfterFunc(ctx, e.inbox.loop.Wake)()
	e.inbox.loop.Drive(func() (time.Duration, bool) {
		last := ctx.Err() != nil
		return e.turn(&m, last) - e.now(), !last
	})
	e.ready.Store(false)
}

// turn gives the session client its mail and does what it asks. It returns when the
// next turn is due.
func (e *Edge) turn(m *mail, last bool) (next time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.inbox.swap(m, e.now())
	now, verdicts := e.now(), e.cluster.Verdicts()
	for i := range m.events {
		e.handle(now, &m.events[i], m)
	}
	if last {
		e.cluster.Abandon(now)
	}
	out := e.cluster.Flush(now)
	next = out.Next
	if e.noteProgress(e.start.Add(now), e.cluster.Verdicts() != verdicts) {
		next = min(next, now+timeouts.OutageLook)
	}
	e.perform(out)
	if e.config.Loop != nil { // more than two rounds for each pack would only make system calls
		e.config.Loop.SetPace(e.cluster.PackInterval() / 2)
	}

	e.noteCluster()
	if e.cluster.Ready() && e.datesFrom.Load() == 0 {
		e.datesFrom.Store(int64(now + timeouts.SocketDoubt))
	}
	if reason := e.cluster.NotReady(now); reason != e.notReady.Load() {
		e.notReady.Store(reason)
	}
	e.ready.Store(e.cluster.Ready())
	if clock := e.cluster.LatestClock(0); !clock.IsZero() {
		e.clockOffset.Store(clock.UnixNano())
	}
	if out.Hold > now {
		e.inbox.hold.Store(int64(out.Hold))
		return min(next, out.Hold)
	}
	// A submission during this turn may have trusted the hold that ends here.
	if e.inbox.hold.Swap(0) != 0 && !e.inbox.empty() {
		return now
	}
	return next
}

// noteProgress ends a wait at any verdict, and also when a ready cluster owes nothing any more.
// It reports whether a wait goes on that has yet to prove an outage.
//
// An edge may be kept from running for any time, before or after it touches its sockets. So a wait begins
// only with the turn after the question, when that has been written, and counts only up to the turn before
// this one, since which the replies have been read.
func (e *Edge) noteProgress(now time.Time, gotVerdict bool) (undecided bool) {
	owed := !e.cluster.Idle() || !e.cluster.Ready()
	if gotVerdict || !owed {
		e.progress.Answered(now)
	} else if e.wasOwed {
		e.progress.Asked(now)
	}
	e.progress.Looked(e.turnedAt)
	e.turnedAt, e.wasOwed = now, owed
	return owed && !e.progress.Stalled(now)
}

// noteCluster publishes which cluster is in use, and logs what is left out.
func (e *Edge) noteCluster() {
	if name := e.cluster.Cluster(); name != e.clusterName.Load() {
		if before := e.clusterName.Swap(name); before != 0 {
			e.config.Log.Warn("too few of the addresses still lead to the cluster that was in use; what was in flight there is UNKNOWN")
		}
	}
	for _, l := range e.links {
		if outvoted := e.cluster.Outvoted(l.replica); outvoted != l.outvoted.Load() {
			l.outvoted.Store(outvoted)
		}
		foreign := e.cluster.Foreign(l.replica)
		if foreign && !l.foreign {
			e.config.Log.Error("not using an address that leads to another cluster than the one in use", "replica", l.address)
		}
		l.foreign = foreign
	}
}

func (e *Edge) handle(now time.Duration, ev *event, m *mail) {
	switch pack := m.bytes[ev.start:ev.end]; ev.kind {
	case sourceSubmitted:
		ev.terms.Epoch = e.start
		e.cluster.Submit(now, &ev.source.queue, pack, ev.terms.After(now-ev.postedAt))
	case sourceClosed:
		e.cluster.Close(&ev.source.queue)
	case linkUp:
		ev.link.client = ev.client
		e.cluster.SetUser(ev.client.User())
		e.cluster.LinkUp(now, ev.link.replica, ev.pong)
	case linkReplied:
		e.cluster.Receive(now, ev.link.replica, pack)
	case linkPulsed:
		e.cluster.Pong(now, ev.link.replica, ev.pong)
	case linkDown:
		ev.link.client = nil
		e.cluster.LinkDown(now, ev.link.replica)
	}
}

func (e *Edge) perform(out *session.Effects) {
	for _, replica := range out.Questions {
		e.links[replica].client.Ping()
	}
	for _, send := range out.Sends {
		e.links[send.Replica].client.SendFor(send.For, send.Date, send.Commands, send.Timeout)
	}
	for _, replica := range out.Pings {
		if client := e.links[replica].client; e.config.Failures == nil {
			client.Ping()
		} else {
			client.PingWith(e.config.Failures)
		}
	}
	for _, answer := range out.Answers {
		answer.Source.Owner.(*source).answer(answer.Replies)
	}
}

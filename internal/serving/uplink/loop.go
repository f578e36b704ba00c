package uplink

import (
	"context"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/route"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
)

// publishEvery limits how often a busy uplink works out what others may ask of it. News from a link is published at once.
const publishEvery = time.Millisecond

// drive has the loop run the router until ctx ends.
func (u *Uplink) drive(ctx context.Context) {
	var m mail
	defer context.AfterFunc(ctx, u.inbox.loop.Wake)()
	u.inbox.loop.Drive(func() (time.Duration, bool) {
		last := ctx.Err() != nil
		return u.turn(&m, last) - u.state.Elapsed(), !last
	})
	u.ready.Store(false)
	for !u.inbox.end() {
		u.inbox.swap(&m, u.state.Elapsed())
		for _, ev := range m.events {
			if ev.source != nil {
				ev.source.refuse(m.bytes[ev.start:ev.end])
			}
		}
	}
}

// turn gives the router its mail and does what it asks. It returns when the
// next turn is due.
func (u *Uplink) turn(m *mail, last bool) (next time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.inbox.swap(m, u.turnedAt)
	now := u.state.Elapsed()
	u.lag = u.inbox.lag(now)
	for i := range fetchedAhead {
		m.fetch(i)
	}
	for i := range m.events {
		m.fetch(i + fetchedAhead)
		u.handle(now, &m.events[i], m)
	}
	if last {
		u.state.Router.Abandon(now)
	}
	next, hold := u.state.Router.Flush(now, u.perform)
	u.turnedAt = now
	u.inbox.endTurn()
	if o := u.config.Observer; o != nil && o.Turned(&u.state, now) {
		next = min(next, now+timeouts.OutageLook)
	}
	if now >= u.publishAt || u.state.Router.View() != u.view.Load() {
		u.publish(now)
		u.publishAt = now + publishEvery
	}
	if hold > now {
		u.inbox.hold.Store(int64(hold))
		u.inbox.loop.NeedsNoInputFor(hold - u.state.Elapsed())
		return min(next, hold)
	}
	// A submission during this turn may have trusted the hold that ends here.
	if u.inbox.hold.Swap(0) != 0 && !u.inbox.empty() {
		return now
	}
	return next
}

// publish leaves what the turn has seen for other goroutines.
func (u *Uplink) publish(now time.Duration) {
	for _, g := range u.state.Groups {
		if g.heard {
			u.noteCluster(g)
		}
		if g.hangUp != nil && g.Dropped() {
			g.hangUp()
			g.hangUp = nil
		}
	}
	view, speaker := u.noteView(), u.state.Speaker()
	u.news.publish()
	ready := speaker.Ready() && (view.Stage == route.Whole || view.Map != nil)
	if ready && !u.wasReady {
		u.wasReady = true
		u.gathersUntil.Store(int64(now + timeouts.GroupsGather))
	}
	if u.gathers(now) && !slices.ContainsFunc(u.GroupsInUse(), func(g *Group) bool { return !g.Ready() }) {
		u.gathersUntil.Store(0)
	}
	if clock := u.state.Router.ClockAtZero(now); !clock.IsZero() {
		u.clockOffset.Store(clock.UnixNano())
	}
	if now >= u.nextLookAtClocks {
		u.nextLookAtClocks = now + timeouts.OutageLook
		slowest := u.state.Router.SlowestClockAtZero()
		u.slowestAtZero.Store(&slowest)
	}
	if u.config.Observer != nil {
		u.config.Observer.NoteReadiness(&u.state, now, view, ready)
	}
	u.ready.Store(ready)
}

// noteView publishes the map and the groups in use, and logs what is wrong with the groups.
func (u *Uplink) noteView() *route.View {
	view := u.state.Router.View()
	if view == u.view.Load() {
		return view
	}
	if view.Stage == route.Mapped && view.Map == nil && u.life.Err() == nil {
		u.config.Log.Warn("too few of the groups answer to tell which store is meant; with its name in --cluster, one is enough")
	}
	var groups []*Group
	for _, index := range view.InUse {
		groups = append(groups, u.state.Groups[index])
	}
	if u.inUse.Store(&groups); u.config.Observer != nil {
		u.config.Observer.NoteView(&u.state, view)
	}
	if u.view.Store(view); view.Fault != nil {
		u.config.Log.Error("refusing every command, since the groups are not those of one whole store", "cause", view.Fault)
	}
	return view
}

// noteCluster notes which cluster is in use for a group, and logs what is left out.
func (u *Uplink) noteCluster(g *Group) {
	name := g.Client().Cluster()
	if name != g.Cluster && g.Cluster != 0 && g.Client().Stats(u.state.Elapsed()).Packs > 0 {
		u.config.Log.Warn("too few of the addresses still lead to the cluster that was in use; what was in flight there is UNKNOWN")
	}
	retold := g.retold || name != g.Cluster
	if g.Cluster, g.heard, g.retold = name, false, false; retold {
		u.followVoters(g)
	}
	for _, l := range g.links {
		if outvoted := g.Client().Outvoted(l.replica); outvoted != l.outvoted.Load() {
			l.outvoted.Store(outvoted)
		}
		foreign := g.Client().Foreign(l.replica)
		if foreign && !l.foreign {
			u.config.Log.Error("not using an address that leads to another cluster than the one in use", "replica", l.address)
		}
		l.foreign = foreign
	}
}

func (u *Uplink) handle(now time.Duration, ev *event, m *mail) {
	switch pack := m.bytes[ev.start:ev.end]; {
	case ev.isRefused:
		ev.source.refuse(pack)
	case ev.source != nil:
		u.state.Router.Lend(now, &ev.source.queue, pack, ev.terms.After(now-ev.postedAt))
	case ev.link != nil:
		client := ev.link.group.Input()
		client.HearOwnDelay(u.lag)
		client.HearQueued(ev.link.replica, ev.queued)
		client.Receive(now, ev.link.replica, pack)
	default:
		u.publishAt = now
		ev.do(now)
	}
}

func (u *Uplink) perform(group int, out *session.Effects) {
	links := u.state.Groups[group].links
	for _, replica := range out.Questions {
		links[replica].client.Ping()
	}
	for _, send := range out.Sends {
		links[send.Replica].client.SendFor(send.For, send.Date, send.Commands, send.Timeout)
	}
	for _, replica := range out.Pings {
		if client := links[replica].client; u.config.Failures == nil {
			client.Ping()
		} else {
			client.PingWith(u.config.Failures)
		}
	}
}

package edge

import (
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/route"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/uplink"
	"github.com/tallyhouse/tallyhouse/internal/serving/uplink/upstream"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// observer follows the uplink's turns, and leaves what it sees for questions that must not wait for one.
type observer struct {
	// verdicts is the sum of the session clients'.
	verdicts uint64
	// turnedAt is when the last turn began, and wasOwed whether it left the cluster owing an answer.
	turnedAt time.Duration
	wasOwed  bool

	presence atomic.Pointer[submit.Presence]
	notReady atomic.Value // a health.Reason
	format   atomic.Uint32
	// datesFrom is a moment after the time was first heard. Until then a try may have lain in its
	// socket since before that, and be refused, so the edge does not yet say that it is ready.
	datesFrom atomic.Pointer[time.Time]
	progress  submit.Progress
}

func newObserver() *observer {
	o := new(observer)
	o.notReady.Store(health.NoReplica)
	o.presence.Store(new(submit.Presence))
	return o
}

func (o *observer) Turned(s *uplink.State, now time.Duration) (looksAgain bool) {
	before := o.verdicts
	o.verdicts = 0
	for _, g := range s.Groups {
		o.verdicts += g.Client().Verdicts()
	}
	return o.noteProgress(s, now, o.verdicts != before)
}

// noteProgress ends a wait at any verdict, and also when a ready cluster owes nothing any more.
// It reports whether a wait goes on that has yet to prove an outage.
//
// An edge may be kept from running for any time, before or after it touches its sockets. So a wait begins
// only with the turn after the question, when that has been written, and counts only up to the turn before
// this one, since which the replies have been read.
func (o *observer) noteProgress(s *uplink.State, turnedAt time.Duration, gotVerdict bool) (undecided bool) {
	now := s.Start.Add(turnedAt)
	owed := !s.Router.Idle() || !s.Speaker().Ready()
	if gotVerdict || !owed {
		o.progress.Answered(now)
	} else if o.wasOwed {
		o.progress.Asked(now)
	}
	o.progress.Looked(s.Start.Add(o.turnedAt))
	o.turnedAt, o.wasOwed = turnedAt, owed
	return owed && !o.progress.Stalled(now)
}

func (o *observer) NoteReadiness(s *uplink.State, now time.Duration, view *route.View, ready bool) {
	if ready && o.datesFrom.Load() == nil {
		o.datesFrom.Store(new(s.Start.Add(now + timeouts.SocketDoubt)))
	}
	if reason := whyNotReady(s, now, view, ready); reason != o.notReady.Load() {
		o.notReady.Store(reason)
	}
	if last, skews := o.presence.Load(), upstream.EncodeSkews(s.Router.Skews(now)); skews != last.Skews {
		p := *last
		p.Skews = skews
		o.presence.Store(&p)
	}
	if view.Stage == route.Whole {
		o.format.Store(uint32(s.Speaker().Client().Format()))
	} else {
		o.format.Store(uint32(format.First)) // a withdrawal has no key by which to find its group
	}
}

// whyNotReady is health.None only if the uplink is ready.
func whyNotReady(s *uplink.State, now time.Duration, view *route.View, ready bool) (reason health.Reason) {
	if view.Stage == route.Wrong {
		return health.WrongGroups
	}
	reason = health.NoReplica
	for _, g := range s.Groups {
		if ready && reason != health.None && g.Ready() {
			reason = g.Client().NotReady(now)
		}
	}
	return reason
}

func (o *observer) NoteView(s *uplink.State, view *route.View) {
	p := presenceOf(view, s.Groups[0].Cluster, o.presence.Load())
	p.Members, p.Successions = upstream.EncodeMembers(view.Members), view.Successions
	p.Skews = o.presence.Load().Skews
	o.presence.Store(p)
}

func presenceOf(view *route.View, lone uint64, last *submit.Presence) *submit.Presence {
	whole := &slot.Ownership{Ranges: slot.Set{slot.Part(0, 1)}}
	switch m := view.Map; {
	case m != nil:
		if whole.Store = m.Store; !m.Final {
			whole.Rule = slot.Counted
		}
		return &submit.Presence{Cluster: route.NameAtEdges(m.Store), Ownership: whole, Serves: true}
	case view.Stage == route.Learning:
		return new(submit.Presence)
	case view.Stage != route.Whole:
		return &submit.Presence{Cluster: last.Cluster, Ownership: last.Ownership}
	case last.Ownership == nil:
		return &submit.Presence{Cluster: lone, Serves: true}
	}
	whole.Store, whole.Rule = last.Ownership.Store, slot.Lifted
	return &submit.Presence{Cluster: lone, Ownership: whole, Serves: true}
}

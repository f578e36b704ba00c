// Package route makes the groups of a store look like one cluster. It is what an edge or a Go client
// decides about them, with no I/O, clock or goroutine: commands, the groups' words and the time go in.
//
//	sources ─▶ Router ─▶ a session.Client for each group ─▶ its replicas
//
// The Router learns the map from the groups (words.go, map.go), sends each command to its slot's owner (here), or
// to all of them (spread.go), and fails those of a group that has stopped answering (group.go).
// It follows a split (split.go) without a change of order (crossing.go), and keeps the groups' plans alike (plans.go, tiers.go, repair.go, supply.go, held.go). With one cluster it only passes commands on.
package route

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// Router is not safe for concurrent use.
type Router struct {
	// Reach makes the way to a group that a split has founded, with NewGroup. Its index is the next. Set it before any use.
	Reach func(addresses []string) *Group
	// LookUp, if set, has HearPlace called later with what an address stands for.
	LookUp func(address string)
	places places

	// groups has all that there have been, and inUse those that have slots, or may have.
	groups, inUse []*Group
	// store, unless empty, is the name of the only store to use.
	store string
	// confirmed is the name of the store that is known to be meant.
	confirmed string
	view      *View
	// early holds what was submitted while the view was Learning.
	early []submission
	// touched lists the groups that have a part of the pack in hand.
	touched  []*Group
	refusals submit.Pack

	// crossers are the sources that wait to follow their keys to another group.
	crossers []*Source

	// sequels are those of the errands that have been answered.
	sequels []sequel
	// doubt is nil while every group has all the plans that it should.
	doubt *doubt
	// holders are the sources with commands that are held back. Those need no look before heldDueAt.
	holders   []*Source
	heldDueAt time.Duration

	timekeeper timekeeper
}

type submission struct {
	source   *Source
	commands submit.Pack
	terms    submit.Terms
	at       time.Duration
}

// New takes a single cluster, or the groups of a store, and perhaps that store's name.
func New(groups []*Group, store string) *Router {
	r := &Router{groups: groups, store: store, places: places{}, inUse: groups, view: &View{Stage: Learning}}
	for i, g := range groups {
		g.index, r.view.InUse = i, append(r.view.InUse, i)
		g.store = store
	}
	return r
}

// Source is one conversation with the store. Set Deliver before any use.
type Source struct {
	// Deliver is as in submit.Backend.
	Deliver func(replies submit.Pack)

	// first is its queue in the first group. The others are made as they are needed.
	first  session.Source
	others atomic.Pointer[[]atomic.Pointer[session.Source]]
	// spread has the commands that went to every group, by tag.
	spread map[uint64]*spread
	// hurriedUntil is a moment after it last sent anything but a deep pipeline that names no deadline.
	hurriedUntil     time.Duration
	closed, isErrand bool
	held             heldBack
	crossing         crossing
}

// queue returns nil for a group that the source has not used.
func (s *Source) queue(group int) *session.Source {
	if group == 0 {
		return &s.first
	}
	if others := s.others.Load(); others != nil && group <= len(*others) {
		return (*others)[group-1].Load()
	}
	return nil
}

// Overloaded is as in submit.Source, and any goroutine may call it. It takes every group,
// since the caller would refuse commands without a look at their keys.
func (s *Source) Overloaded(view *View, within time.Duration) bool {
	for _, group := range view.InUse {
		if !s.isOverloadedIn(group, within) {
			return false
		}
	}
	return true
}

// OverloadedAnywhere is Overloaded in at least one group.
func (s *Source) OverloadedAnywhere(view *View, within time.Duration) bool {
	return slices.ContainsFunc(view.InUse, func(group int) bool { return s.isOverloadedIn(group, within) })
}

// OverloadedFor is Overloaded for the group of one command.
func (s *Source) OverloadedFor(view *View, cmd command.Command, within time.Duration) bool {
	group := view.ownerOf(cmd)
	return group >= 0 && s.isOverloadedIn(group, within)
}

func (s *Source) isOverloadedIn(group int, within time.Duration) bool {
	q := s.queue(group)
	return q != nil && q.Overloaded(within)
}

// Queued is as in submit.Reporter, and any goroutine may call it. It takes the group with the
// shortest queue, since the caller has one credit for all, and a busy group must not hold up the others.
func (s *Source) Queued(view *View) time.Duration {
	shortest := time.Duration(math.MaxInt64)
	for _, group := range view.InUse {
		if q := s.queue(group); q != nil {
			shortest = min(shortest, q.Queued())
		}
	}
	if shortest == math.MaxInt64 {
		return 0
	}
	return shortest
}

// Submit copies valid commands. Each gets exactly one reply under its tag, perhaps before Submit returns.
func (r *Router) Submit(now time.Duration, s *Source, commands submit.Pack, terms submit.Terms) {
	switch {
	case r.view.Stage == Learning && !r.view.passesOn():
		r.early = append(r.early, submission{s, slices.Clone(commands), terms, now})
	case r.view.passesOn() && s.crossing.waits():
		r.awaitCrossing(now, s, commands, terms)
	case r.view.passesOn():
		s.crossing.view = r.view
		r.pass(now, r.groups[0], s, commands, terms)
	default:
		r.divide(now, s, r.holdBack(now, s, commands, terms), terms)
	}
}

// Lend is Submit for commands that stay where they are until the next Flush. For a lone cluster it copies nothing.
func (r *Router) Lend(now time.Duration, s *Source, commands submit.Pack, terms submit.Terms) {
	if r.view.Stage != Whole || s.crossing.waits() {
		r.Submit(now, s, commands, terms)
		return
	}
	s.crossing.view, s.first.Owner = r.view, s
	r.groups[0].Input().Lend(now, &s.first, commands, terms)
}

func (r *Router) pass(now time.Duration, g *Group, s *Source, commands submit.Pack, terms submit.Terms) {
	q := s.queue(g.index)
	if q == nil {
		if others := s.others.Load(); others == nil || len(*others) < g.index {
			longer := make([]atomic.Pointer[session.Source], len(r.groups)-1)
			for i := range longer {
				longer[i].Store(s.queue(i + 1))
			}
			s.others.Store(&longer)
		}
		q = new(session.Source)
		(*s.others.Load())[g.index-1].Store(q)
	}
	q.Owner = s
	g.Input().Submit(now, q, commands, terms)
}

func (r *Router) divide(now time.Duration, s *Source, commands submit.Pack, terms submit.Terms) {
	if terms.Ordered && r.awaitCrossing(now, s, commands, terms) {
		return
	}
	if terms.Timeout > 0 || !terms.Patient {
		s.hurriedUntil = now + timeouts.GroupProbe
	}
	r.refusals = r.refusals[:0]
	for tag, cmd, rest, ok := commands.Next(); ok; tag, cmd, rest, ok = rest.Next() {
		if refusal := r.place(now, s, &terms, tag, cmd); refusal != nil {
			r.refusals = r.refusals.Append(tag, refusal)
		}
	}
	if terms.Refused > 0 { // those were refused unread, for every group's sake
		r.touched = append(r.touched[:0], r.inUse...)
		terms.Refused = (terms.Refused + len(r.inUse) - 1) / len(r.inUse)
	}
	for _, g := range r.touched {
		r.pass(now, g, s, g.pack, terms)
		g.pack = g.pack[:0]
	}
	if r.touched = r.touched[:0]; len(r.refusals) > 0 {
		s.Deliver(r.refusals)
	}
}

// place adds a command to the pack of each group that must run it, or returns why it runs nowhere.
func (r *Router) place(now time.Duration, s *Source, terms *submit.Terms, tag uint64, cmd command.Command) (refusal command.Reply) {
	if len(s.spread) > 0 && r.placeInChildren(s, tag, cmd) {
		return nil
	}
	m := r.view.Map
	if m == nil {
		return r.view.refusal()
	}
	var owner int
	switch at := m.Of(cmd); at {
	case slot.Every:
		return r.placeEverywhere(now, s, *terms, tag, cmd)
	case slot.Crossed:
		// One with a number or an id may have run before the store had slots. Any group would then have inherited its reply.
		if m.Final && (m.Origin == 0 || cmd.Kind() != command.KindNumbered && cmd.Kind() != command.KindOnce) {
			return command.CrossSlot
		}
		fallthrough
	case slot.Any:
		if cmd.IsWithdrawal() && len(r.inUse) > 1 {
			return r.placeEverywhere(now, s, *terms, tag, cmd)
		}
		owner = slices.IndexFunc(r.groups, (*Group).serves)
	default:
		owner, _ = m.Owner(at)
	}
	if owner < 0 {
		return command.GroupDown
	}
	g := r.groups[owner]
	if !g.serves() && !g.keeps(s) {
		g.refused++
		return command.GroupDown
	}
	r.add(g, tag, cmd)
	if r.doubt != nil && cmd.HasCall() && r.mayHaveOldPlans(g) {
		command.Command(g.pack[len(g.pack)-len(cmd):]).Calls().ShunPlans(true)
	}
	return nil
}

func (r *Router) add(g *Group, tag uint64, cmd command.Command) {
	if len(g.pack) == 0 {
		r.touched = append(r.touched, g)
	}
	g.pack = g.pack.Append(tag, cmd)
}

// Close drops a source's queued commands, and the answers to those already sent.
func (r *Router) Close(s *Source) {
	s.closed, s.spread = true, nil
	for i, g := range r.groups {
		if q := s.queue(i); q != nil && q.Owner != nil {
			g.Input().Close(q)
		}
	}
}

// Flush does all that is due, and delivers the replies. It has perform send what each group's session client asks
// for. Its results are as in session.Effects. A group with no input and nothing due costs next to nothing.
func (r *Router) Flush(now time.Duration, perform func(group int, out *session.Effects)) (next, hold time.Duration) {
	r.review(now)
	r.reviewPlans()
	next, hold = r.comparePlans(now), never
	for i, g := range r.groups {
		if g.next <= now || len(r.groups) == 1 {
			out := g.flush(now, len(r.inUse) > 1 && g.inUse())
			perform(i, out)
			for _, run := range out.Runs {
				r.passToChildren(now, g, run)
			}
			for _, answer := range out.Answers {
				r.answer(now, g, answer)
			}
			for _, moved := range out.Moved {
				r.forward(now, g, moved)
			}
		}
	}
	r.runSequels(now)
	next = min(next, r.tendHeld(now))
	r.cross(now)
	if len(r.sequels) > 0 {
		next = now
	}
	for _, g := range r.groups {
		if next, hold = min(next, g.next), min(hold, g.hold); g.changed {
			next = now
		}
	}
	return next, hold
}

func (r *Router) answer(now time.Duration, g *Group, answer session.Answer) {
	s, ok := answer.Source.Owner.(*Source)
	if !ok {
		_, reply, _, _ := answer.Replies.Next()
		g.probed(now, reply)
		return
	}
	replies := answer.Replies
	if len(r.inUse) > 1 {
		replies = s.confineWithdrawn(blameGroup(replies))
	}
	if replies = s.gather(replies); len(replies) > 0 {
		s.Deliver(replies)
	}
}

// blameGroup rewords the refusals that would tell a Go client to leave this edge, which still serves other keys.
func blameGroup(replies submit.Pack) submit.Pack {
	isOutage := func(reply command.Reply) bool {
		return reply.Code() == command.CodeClusterDown || reply.Code() == command.CodeLoading
	}
	for _, reply, rest, ok := replies.Next(); ok; _, reply, rest, ok = rest.Next() {
		if isOutage(reply) {
			return replies.Rewritten(func(_ uint64, reply []byte) []byte {
				if isOutage(reply) {
					return command.GroupDown
				}
				return reply
			})
		}
	}
	return replies
}

// Idle reports whether every command submitted has been answered. A group that is gone owes only a probe.
func (r *Router) Idle() bool {
	return len(r.early)+len(r.sequels)+len(r.crossers)+len(r.holders) == 0 && !slices.ContainsFunc(r.groups, func(g *Group) bool { return g.condition != gone && !g.client.Idle() })
}

// Abandon answers every command at the next Flush, for a caller that is about to stop.
func (r *Router) Abandon(now time.Duration) {
	r.setView(now, &View{Stage: Mapped})
	r.heldDueAt = 0
	for _, g := range r.groups {
		g.Input().Abandon(now)
	}
}

package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/serving/route"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// storeEdge runs the production router. It is given only the first voters, and has an edge for each group that it knows.
type storeEdge struct {
	w         *world
	router    *route.Router
	ways      []*edge
	loss      float64
	nextFlush alarm

	followsVoters, hearsOldReplicas bool
}

func (w *world) newStoreEdge(loss float64) *storeEdge { return w.newStoreEdgeOf("", loss, w.machines) }

// newStoreEdgeOf takes nil for a group that never answers.
func (w *world) newStoreEdgeOf(store string, loss float64, list ...[]*machine) *storeEdge {
	s := &storeEdge{w: w, loss: loss}
	var groups []*route.Group
	for _, machines := range list {
		groups = append(groups, s.reach(addressesOf(machines)))
	}
	s.router = route.New(groups, store)
	s.router.Reach = s.reach
	w.oracle.submitted[identity(command.Command(command.DoNothing))] = true // its probe
	return s
}

func addressesOf(machines []*machine) (addresses []string) {
	for _, m := range machines {
		addresses = append(addresses, address(m.id))
	}
	return addresses
}

func (s *storeEdge) reach(addresses []string) *route.Group {
	g := route.NewGroup(fmt.Sprint("the group at ", addresses), s.w.edgeConfig(max(len(addresses), 1)))
	e := &edge{w: s.w, cluster: g.Client(), links: make([]*edgeLink, len(addresses)), loss: s.loss, store: s, group: g, voters: addresses}
	for _, address := range addresses {
		e.machines = append(e.machines, machineAt(address))
	}
	s.ways = append(s.ways, e)
	s.w.after(s.w.delay, e.reconnect)
	return g
}

func (s *storeEdge) wake(delay time.Duration) {
	s.nextFlush.set(s.w, delay, func() {
		next, _ := s.router.Flush(s.w.now, func(group int, out *session.Effects) { s.ways[group].perform(out) })
		s.checkMap()
		s.wake(max(next-s.w.now, 20*us))
	})
}

func (s *storeEdge) source(hear func(submit.Pack)) *route.Source {
	return &route.Source{Deliver: func(replies submit.Pack) {
		replies = bytes.Clone(replies)
		s.w.after(0, func() { hear(replies) })
	}}
}

func (s *storeEdge) dial() *conn {
	s.w.scheduled++
	c := &conn{w: s.w, number: s.w.scheduled, straight: s.w.scheduled%4 > 1}
	c.gate.KeepsOrder = true
	c.gate.Store = func() *slot.Store {
		if m := s.router.View().Map; m != nil {
			return &m.Store
		}
		return nil
	}
	source := s.source(c.hear)
	c.submit = func(commands submit.Pack) {
		s.router.Submit(s.w.now, source, commands, submit.Terms{Ordered: true})
		s.wake(0)
	}
	return c
}

func (e *edge) pongOf(p *process) session.Pong {
	pong := p.pong()
	if e.store != nil {
		pong.Cluster, pong.Ready = p.node.Name().Cluster, pong.Ready && p.votes()
		pong.Plans = p.node.Plans()
	}
	pong.Ready = pong.Ready && (p.votes() || !e.shunsFollowers)
	return pong
}

func (p *process) votes() bool { return p.ties.ID != roster.Nobody }

func (e *edge) slotsOf(p *process) *slot.Ownership {
	if e.store == nil || !p.votes() {
		return nil
	}
	return p.node.Ownership()
}

func (e *edge) hearHello(l *edgeLink) {
	if l.slots = e.slotsOf(l.process); e.store == nil {
		e.cluster.LinkUp(e.w.now, l.index, e.pongOf(l.process))
	} else {
		e.group.LinkUp(e.w.now, l.index, e.noteWord(l, e.pongOf(l.process)), l.slots)
		e.hearVoters(e.tiesOf(l.process))
	}
}

func (e *edge) hearPong(l *edgeLink, pong session.Pong) {
	if e.store == nil {
		e.cluster.Pong(e.w.now, l.index, pong)
	} else {
		e.group.Pong(e.w.now, l.index, e.noteWord(l, pong), l.slots)
	}
}

func (e *edge) hearSlots(l *edgeLink, slots *slot.Ownership) {
	if slots.VersionOrZero() > l.slots.VersionOrZero() {
		l.slots = slots
		e.group.HearSlots(l.index, slots)
	}
}

// goClient numbers its commands itself, and sends their copies through any of the edges.
type goClient struct {
	w         *world
	client    *session.Client
	edges     []*storeEdge
	sources   []*route.Source
	nextFlush alarm
}

func (w *world) dialAsGoClient(edges []*storeEdge) *conn {
	g := &goClient{w: w, client: session.New(w.edgeConfig(len(edges))), edges: edges}
	for i, e := range edges {
		g.sources = append(g.sources, e.source(func(replies submit.Pack) {
			if !w.chance(e.loss) {
				g.client.Receive(w.now, i, replies)
				g.wake(0)
			}
		}))
		g.client.LinkUp(w.now, i, e.pong())
	}
	w.scheduled++
	c := &conn{w: w, number: w.scheduled}
	source := &session.Source{Owner: c.hear}
	c.submit = func(commands submit.Pack) {
		g.client.Submit(w.now, source, commands, submit.Terms{})
		g.wake(0)
	}
	return c
}

// pong always offers withdrawals, as if the client had yet to hear that there are groups.
func (s *storeEdge) pong() session.Pong {
	zero := s.router.ClockAtZero(s.w.now)
	return session.Pong{Clock: zero.Add(s.w.now), Ready: !zero.IsZero(), Format: format.Eight}
}

func (g *goClient) wake(delay time.Duration) { g.nextFlush.set(g.w, delay, g.flush) }

func (g *goClient) flush() {
	w := g.w
	effects := g.client.Flush(w.now)
	for _, i := range slices.Concat(effects.Questions, effects.Pings) {
		w.after(0, func() { g.client.Pong(w.now, i, g.edges[i].pong()); g.wake(0) })
	}
	for _, send := range effects.Sends {
		e, commands := g.edges[send.Replica], bytes.Clone(send.Commands)
		w.after(w.delay+w.upTo(w.jitter), func() {
			e.router.Submit(w.now, g.sources[send.Replica], commands, submit.Terms{Date: send.Date, Timeout: send.Timeout})
			e.wake(0)
		})
	}
	w.deliver(effects.Answers)
	g.wake(max(effects.Next-w.now, 20*us))
}

// branchOff gives a child an oracle of its own, which knows the parent's history up to the learner's last barrier.
func (l *learner) branchOff(child uint64) {
	if l.w.children[child] == nil {
		o := *l.oracle
		o.commands, o.attempts, o.learners, o.bornAt = map[place]*proposal{}, map[attempt]bool{}, nil, l.eraStart
		o.eras, o.digests, o.captures = before(l.eras, l.eraStart), before(l.digests, l.eraStart), before(l.captures, l.eraStart)
		o.times.seenAt = maps.Clone(l.times.seenAt)
		l.w.children[child] = &o
	}
	l.belongTo(child)
}

func before[T any](byBase map[uint64]T, base uint64) map[uint64]T {
	byBase = maps.Clone(byBase)
	maps.DeleteFunc(byBase, func(at uint64, _ T) bool { return at >= base })
	return byBase
}

func (l *learner) belongTo(cluster uint64) {
	if o := l.w.children[cluster]; o != nil {
		l.learners = slices.DeleteFunc(l.learners, func(other *learner) bool { return other == l })
		l.oracle, o.learners = o, append(o.learners, l)
	}
}

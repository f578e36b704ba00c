package sim

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/serving/route"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// edge runs the production client logic over links that lose packs and replies.
type edge struct {
	// shunsFollowers is as a real one does. Otherwise it tries them too, which tests their refusals.
	shunsFollowers bool

	w         *world
	cluster   *session.Client
	links     []*edgeLink
	loss      float64
	nextFlush alarm
	// heldUntil holds back its packs, as TCP does through a partition.
	heldUntil time.Duration
	// machines is by link.
	machines []int
	// These are set if it is only one of the ways of an edge that routes.
	store *storeEdge
	group *route.Group
	// voters are the newest that it has been told of.
	voters []string
	epoch  uint64
}

// edgeLink is one connection to a process. It is nil in edge.links while down.
type edgeLink struct {
	index     int
	process   *process
	source    propose.Source
	arrivesAt time.Duration
	slots     *slot.Ownership
	// name is from its last pong, and vouched are the slots that it had then, if it was ready.
	name    uint64
	vouched *slot.Ownership
	// servedAs is the cluster whose voter the process has been on this connection.
	servedAs uint64
}

func (w *world) edgeConfig(replicas int) session.Config {
	config := session.Config{Replicas: replicas, Timeout: cmp.Or(w.deadline, 200*ms), Deadline: 5 * cmp.Or(w.deadline, 200*ms), SessionLife: pick(w.rand, 100*ms, time.Hour)}
	config.SessionLife, config.HasUsers = cmp.Or(w.sessionLife, config.SessionLife), w.scripted
	binary.LittleEndian.PutUint64(config.Seed[:], w.rand.Uint64())
	return config
}

func (w *world) newEdge() *edge {
	e := &edge{w: w, cluster: session.New(w.edgeConfig(w.reachable())), links: make([]*edgeLink, w.reachable()), loss: pick(w.rand, 0, 0.05, 0.3)}
	for id := range e.links {
		e.machines = append(e.machines, id)
	}
	e.reconnect()
	return e
}

// reconnect runs again and again.
func (e *edge) reconnect() {
	e.connectAll()
	e.w.after(50*ms, e.reconnect)
}

func (e *edge) connectAll() {
	for index, id := range e.machines {
		if p := e.w.addressee(id).process; e.links[index] == nil && p != nil && !p.paused {
			e.connect(index, p)
		}
	}
}

func (e *edge) connect(index int, p *process) {
	l := &edgeLink{index: index, process: p}
	l.source.Deliver = func(replies submit.Pack) {
		replies, queued := bytes.Clone(replies), l.source.Queued()
		e.travel(l, func() {
			if !p.lacksNewest {
				e.cluster.HearQueued(index, queued)
			}
			e.cluster.Receive(e.w.now, index, replies)
		})
	}
	p.hangUps = append(p.hangUps, func() { e.drop(l) })
	e.links[index] = l
	l.noteRole()
	e.hearHello(l)
	e.wake(0)
}

func (e *edge) drop(l *edgeLink) {
	if id := l.index; e.links[id] == l {
		e.links[id] = nil
		e.cluster.LinkDown(e.w.now, id)
		e.wake(0)
	}
}

func (p *process) pong() session.Pong {
	return session.Pong{Clock: time.Unix(0, int64(p.node.Stamp())), Ready: p.node.Ready(), Format: max(format.First, p.node.Format())}
}

// travel carries something from a replica to the edge, if it is lucky.
func (e *edge) travel(l *edgeLink, arrive func()) {
	if e.w.chance(e.loss) {
		e.w.reached["lost a reply to an edge"]++
		return
	}
	slots, ties, takes := e.slotsOf(l.process), e.tiesOf(l.process), e.w.delay+e.w.upTo(e.w.jitter)
	if e.store != nil { // a process may change its cluster's name, so pongs must keep their order, as they do in TCP
		takes = max(takes, l.arrivesAt-e.w.now)
		l.arrivesAt = e.w.now + takes
	}
	e.w.after(takes, func() {
		if e.links[l.index] == l {
			e.hearSlots(l, slots)
			e.hearVoters(ties)
			arrive()
			e.wake(0)
		}
	})
}

func (e *edge) dial() *conn {
	e.w.scheduled++
	c := &conn{w: e.w, number: e.w.scheduled, straight: e.w.scheduled%4 > 1}
	c.gate.KeepsOrder = true
	source, terms := &session.Source{Owner: c.hear}, submit.Terms{Ordered: true}
	if e.w.scripted { // so users come to have sessions of their own amid the faults
		terms.User = fmt.Sprint("user", c.number%3)
	}
	c.submit = func(commands submit.Pack) {
		e.cluster.Submit(e.w.now, source, commands, terms)
		e.wake(0)
	}
	return c
}

func (e *edge) wake(delay time.Duration) {
	if e.store == nil {
		e.nextFlush.set(e.w, delay, e.flush)
	} else {
		e.group.Input()
		e.store.wake(delay)
	}
}

func (e *edge) ping(replicas []int) {
	for _, id := range replicas {
		l := e.links[id]
		e.w.after(e.w.delay, func() {
			e.serve(l, func() {
				pong := e.pongOf(l.process)
				e.travel(l, func() { e.hearPong(l, pong) })
			})
		})
	}
}

func (e *edge) flush() {
	effects := e.cluster.Flush(e.w.now)
	e.perform(effects)
	e.w.deliver(effects.Answers)
	e.wake(max(effects.Next-e.w.now, 20*us))
}

func (e *edge) perform(effects *session.Effects) {
	w := e.w
	e.ping(effects.Questions)
	for _, s := range effects.Sends {
		l, commands, timeout := e.links[s.Replica], submit.Pack(bytes.Clone(s.Commands)), s.Timeout
		for _, command, rest, ok := commands.Next(); ok; _, command, rest, ok = rest.Next() {
			w.oracle.noteSent(command)
		}
		// Now and then a pack is so late that it meets a later session.
		delay := max(0, e.heldUntil-w.now) + w.delay + w.upTo(w.jitter)
		if w.chance(e.loss / 4) {
			delay += w.upTo(600 * ms)
		}
		w.after(delay, func() {
			e.serve(l, func() {
				l.process.node.Submit(&l.source, commands, submit.Terms{For: s.For, Date: s.Date, Timeout: timeout, Routed: e.store == nil})
			})
		})
	}
	e.ping(effects.Pings)
}

func (w *world) deliver(answers []session.Answer) {
	for _, a := range answers {
		hear, replies := a.Source.Owner.(func(submit.Pack)), bytes.Clone(a.Replies)
		w.after(0, func() { hear(replies) })
	}
}

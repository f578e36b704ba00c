package admit

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

const (
	ms, second = time.Millisecond, time.Second
	tick       = 250 * time.Microsecond
	capacity   = 20_000 // commands a second
)

var body = make([]byte, 24)

// model is a queue between pipelined connections and a cluster that answers one
// command at a time. Its front end reads as the RESP server does.
type model struct {
	*Queue
	t      *testing.T
	random *rand.Rand
	now    time.Duration
	// speed is the share of its capacity that the cluster has at a moment, and
	// distance what the network adds to a round trip.
	speed    func(now time.Duration) float64
	distance func(now time.Duration) time.Duration
	pipeline int
	// told is what the cluster says of a command's wait.
	told func(queued time.Duration) time.Duration
	// readRate, if set, is how many commands the front end can pass on in a second.
	// It then visits the connections in turn, and is busy until readAt.
	readRate float64
	readAt   time.Duration
	visits   int

	pipes Pipes

	groups   []*group
	attempts []attempt
	waiting  []flight // for the cluster
	done     []flight // on their way back
	budget   float64
}

type flight struct {
	tag            uint64
	sentAt, backAt time.Duration
	// queued is how long it waited for the cluster to get to it.
	queued time.Duration
}

// group is callers of one kind.
type group struct {
	user, tenant string
	conns        []*conn
	// Gateways send rate(now) a second. Loaders keep depth unanswered on each connection.
	rate  func(now time.Duration) float64
	depth int
	// Gateways wait giveUp, and then try twice more, as they do when refused.
	giveUp             time.Duration
	declare, reconnect bool
	// patient callers say so.
	patient bool

	due     float64
	next    int
	watched int // attempts before this one are settled
	sent    []uint64
	// By tenth of a second: of the first attempt, and for good that of the answer.
	asked, failed, missed, good [200]int
	refusals                    int
	// longest is the longest wait for an answer, by the tenth of the first attempt.
	longest [200]time.Duration
}

type conn struct {
	Source
	socket, owed []uint64
	reading      Reading
	pipe         Pipe
}

type attempt struct {
	group              *group
	conn               *conn
	firstAt, sentAt    time.Duration
	tries              int
	reply              []byte
	settled, forwarded bool
}

func newModel(t *testing.T) *model {
	m := &model{
		Queue: New(Config{Deadline: timeouts.DefaultDeadline, Bytes: 16 << 20, Turn: 4, StartingCredit: 128}), t: t,
		random: rand.New(rand.NewPCG(1, 2)), pipeline: 1024,
		speed:    func(time.Duration) float64 { return 1 },
		distance: func(time.Duration) time.Duration { return 2 * ms },
		told:     func(queued time.Duration) time.Duration { return queued },
	}
	return m
}

func (m *model) add(conns int, g *group) *group {
	for range conns {
		g.conns = append(g.conns, &conn{})
	}
	m.groups = append(m.groups, g)
	return g
}

// during is one value between two moments, and another at other times.
func during[T any](from, to time.Duration, then, otherwise T) func(time.Duration) T {
	return func(now time.Duration) T {
		if from <= now && now < to {
			return then
		}
		return otherwise
	}
}

func steady(rate float64) func(time.Duration) float64 { return during(0, 0, 0, rate) }

func tenth(at time.Duration) int { return int(at / (100 * ms)) }

func sum(tenths *[200]int, from, to time.Duration) (n int) {
	for _, count := range tenths[tenth(from):tenth(to)] {
		n += count
	}
	return n
}

func (m *model) run(until time.Duration) {
	for ; m.now < until; m.now += tick {
		for _, g := range m.groups {
			if m.offer(g); m.readRate > 0 {
				m.readSlowly(g)
				continue
			}
			for _, c := range g.conns {
				m.read(g, c)
			}
		}
		m.serve()
		m.Tend(m.now, Overloaded)
		for m.Len() > 0 && m.RequestCredit() > 0 {
			if r := m.NextRun(m.now); r != nil {
				m.take(r, min(r.Count, r.Turn, m.RequestCredit()))
			}
		}
		m.Resume()
		m.Keep()
		m.Deliver(func(_ *Source, replies submit.Pack) {
			for tag, reply, rest, ok := replies.Next(); ok; tag, reply, rest, ok = rest.Next() {
				m.reply(tag, reply)
			}
		})
	}
}

func (m *model) take(r *Run, count int) {
	rest := r.Commands
	for range count {
		var tag uint64
		tag, _, rest, _ = rest.Next()
		m.forward(tag)
	}
	r.Holding.Cost += count
	m.TakeRun(count, len(r.Commands)-len(rest), count)
	m.Fly(count)
}

func (m *model) forward(tag uint64) {
	a := &m.attempts[tag]
	if a.reply != nil || a.forwarded || a.conn.Closed() || a.group.declare && m.now-a.sentAt > a.group.giveUp {
		m.t.Fatalf("at %v, %+v was sent on", m.now, *a)
	}
	a.forwarded = true
	m.waiting = append(m.waiting, flight{tag: tag, sentAt: m.now})
}

func (m *model) reply(tag uint64, reply []byte) {
	a := &m.attempts[tag]
	if a.reply != nil || a.forwarded == (len(reply) > 0) {
		m.t.Fatalf("%+v got the reply %q", *a, reply)
	}
	if a.reply = []byte{}; len(reply) > 0 {
		a.reply = Overloaded
		a.group.refusals++
	}
}

func (m *model) serve() {
	for m.budget += m.speed(m.now) * capacity * tick.Seconds(); m.budget >= 1 && len(m.waiting) > 0; m.budget-- {
		f := m.waiting[0]
		f.backAt, f.queued = m.now+m.distance(m.now), m.now-f.sentAt
		m.waiting, m.done = m.waiting[1:], append(m.done, f)
	}
	for m.budget = min(m.budget, 1); len(m.done) > 0 && m.done[0].backAt <= m.now; m.done = m.done[1:] {
		f := m.done[0]
		m.Fly(-1)
		m.attempts[f.tag].conn.user.holding.Cost--
		m.Served(1)
		m.Timed(m.now-f.sentAt, m.told(f.queued))
		m.Reply(&m.attempts[f.tag].conn.Source, f.tag, nil)
	}
}

func (m *model) offer(g *group) {
	for _, c := range g.conns {
		for ; len(c.owed) > 0 && m.attempts[c.owed[0]].reply != nil; c.owed = c.owed[1:] {
			m.settle(c.owed[0], len(m.attempts[c.owed[0]].reply) == 0)
		}
		for len(c.socket)+len(c.owed) < g.depth {
			g.asked[tenth(m.now)]++
			m.send(attempt{group: g, conn: c, firstAt: m.now})
		}
	}
	for ; g.giveUp > 0 && g.watched < len(g.sent) && m.now-m.attempts[g.sent[g.watched]].sentAt > g.giveUp; g.watched++ {
		m.settle(g.sent[g.watched], false)
	}
	if g.rate == nil {
		return
	}
	for g.due += g.rate(m.now) * tick.Seconds() * 2 * m.random.Float64(); g.due >= 1; g.due-- {
		g.asked[tenth(m.now)]++
		g.next = (g.next + 1) % len(g.conns)
		m.send(attempt{group: g, conn: g.conns[g.next], firstAt: m.now})
	}
}

func (m *model) send(a attempt) {
	tag := uint64(len(m.attempts))
	a.sentAt = m.now
	m.attempts = append(m.attempts, a)
	a.conn.socket, a.group.sent = append(a.conn.socket, tag), append(a.group.sent, tag)
}

func (m *model) settle(tag uint64, answered bool) {
	a := m.attempts[tag]
	if a.settled {
		return
	}
	m.attempts[tag].settled = true
	switch g := a.group; {
	case answered:
		g.longest[tenth(a.firstAt)] = max(g.longest[tenth(a.firstAt)], m.now-a.firstAt)
		if g.good[tenth(m.now)]++; m.now-a.firstAt > 20*ms {
			g.missed[tenth(a.firstAt)]++
		}
	case g.giveUp > 0 && a.tries < 2:
		m.send(attempt{group: g, conn: m.redial(g, a.conn, a.reply == nil), firstAt: a.firstAt, tries: a.tries + 1})
	default:
		g.failed[tenth(a.firstAt)]++
		g.missed[tenth(a.firstAt)]++
	}
}

// redial returns the connection for a retry.
func (m *model) redial(g *group, c *conn, timedOut bool) *conn {
	if !g.reconnect || !timedOut {
		return c
	}
	if !c.Closed() {
		m.Close(&c.Source)
		c.pipe.Close(&m.pipes, m.backlog(c))
		fresh := &conn{}
		for i := range g.conns {
			if g.conns[i] == c {
				g.conns[i], c.Owner = fresh, fresh
			}
		}
	}
	return m.redial(g, c.Owner.(*conn), c.Owner.(*conn).Closed())
}

// read takes what arrived at one moment, for as long as the pipeline has room.
func (m *model) read(g *group, c *conn) {
	for len(c.socket) > 0 && len(c.owed) < m.pipeline {
		commands := 1
		for commands < len(c.socket) && m.arrival(c, commands) == m.arrival(c, 0) {
			commands++
		}
		m.readOnce(g, c, commands)
	}
}

// readSlowly takes all that a socket holds. Refusing a command there is ten times as quick as passing it on.
func (m *model) readSlowly(g *group) {
	for m.readAt = max(m.readAt, m.now); m.readAt < m.now+tick; m.visits++ {
		work := 0.1
		if c := g.conns[m.visits%len(g.conns)]; len(c.socket) > 0 && len(c.owed) < m.pipeline {
			passed, refused := m.readOnce(g, c, len(c.socket))
			work += float64(passed) + float64(refused)/10
		}
		m.readAt += time.Duration(work / m.readRate * float64(second))
	}
}

func (m *model) arrival(c *conn, i int) time.Duration { return m.attempts[c.socket[i]].sentAt }

// readOnce takes up to so many commands from a socket.
func (m *model) readOnce(g *group, c *conn, commands int) (passed, refused int) {
	commands = min(commands, m.pipeline-len(c.owed))
	terms := submit.Terms{User: g.user, Tenant: g.tenant, Age: m.now - m.arrival(c, 0)}
	if g.declare {
		terms.Timeout = g.giveUp
	}
	if !c.reading.Unread() {
		c.pipe.Begin(m.arrival(c, 0), m.backlog(c))
	}
	c.reading.Begin(m.arrival(c, 0))
	more := len(c.owed)+commands == m.pipeline && commands < len(c.socket)
	c.reading.Add(m.arrival(c, commands-1), more)
	c.pipe.Add(Backlog{commands, commands * len(body)})
	terms.Patient = g.patient || !g.declare && c.pipe.Judge(m.now, &m.pipes, g.user, more)
	if c.Overloaded(c.reading.Spread()) {
		terms.Refused = int(c.reading.Surplus(terms) * float64(commands))
	}
	var pack submit.Pack
	for i, tag := range c.socket[:commands] {
		if c.owed = append(c.owed, tag); i < terms.Refused {
			m.reply(tag, Overloaded)
		} else {
			pack = pack.Append(tag, body)
		}
	}
	if c.socket = c.socket[commands:]; !more {
		c.reading.End()
	}
	m.Lend(m.now, &c.Source, pack, terms)
	return commands - terms.Refused, terms.Refused
}

func (m *model) backlog(c *conn) Backlog {
	return Backlog{Commands: len(c.owed), Bytes: len(c.owed) * len(body)}
}

package sim

import (
	"bytes"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/serving/order"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
)

// request is one command as its client saw it. Its tag is its index in
// world.requests.
type request struct {
	conn *conn
	args []string
	// command is what the replicas see: for a run of adds, their sum. asked is what the client sent.
	command, asked command.Command
	// ticket is set on the oldest of the requests that the gate has sent as one.
	ticket *order.Ticket
	// members, on each of them, lists them all.
	members []*request
	// reply is nil until it comes, which may be never.
	reply              command.Reply
	sentAt, answeredAt time.Duration
	// learner is set if it has a script whose keys are to be learned. It then has its connection to itself.
	learner *script.Learner
}

// ran reports whether the reply says that the command took effect.
func (r *request) ran() bool {
	return r.reply != nil && r.reply.Code().IsOutcome()
}

// lost reports whether the client cannot tell if the command took effect.
func (r *request) lost() bool {
	return r.reply == nil || r.reply.Code() == command.CodeUnknown || r.reply.Code() == command.CodeSessionExpired
}

// conn is a gateway's pipelined connection, kept in order as a front end does.
type conn struct {
	w *world
	// number tells connections apart. Zero is never used.
	number uint64
	gate   order.Gate
	last   command.Command
	submit func(submit.Pack)
	broken bool
	// direct is nil for a connection through an edge.
	direct *machine
	// straight means that it leaves all its order to its edge, even that of calls. Others send through their gates.
	straight bool
}

// dial connects straight to a machine's process. It returns nil if there is none.
func (w *world) dial(m *machine) *conn {
	p := m.process
	if p == nil {
		return nil
	}
	w.scheduled++
	c := &conn{w: w, number: w.scheduled, direct: m, gate: order.Gate{Backend: order.Backend{OrdersWrites: true}}}
	source := &propose.Source{Deliver: func(replies submit.Pack) {
		replies = bytes.Clone(replies)
		w.after(0, func() { c.hear(replies) })
	}}
	c.submit = func(commands submit.Pack) { p.do(func() { p.node.Submit(source, commands, submit.Terms{}) }) }
	p.hangUps = append(p.hangUps, func() { c.broken = true })
	return c
}

func (c *conn) send(args []string, cmd command.Command) *request {
	w := c.w
	r := &request{conn: c, args: args, command: cmd, sentAt: w.now}
	tag := uint64(len(w.requests))
	w.requests = append(w.requests, r)
	w.tracef("request %d on connection %d: %v", tag, c.number, args)
	// A front end gives a read a ticket if it has no room for the reply.
	if r.asked = cmd; c.straight || c.gate.Passes(cmd, c.last) && (tag%3 != 0 || !cmd.MayNeedRunner()) {
		c.forward([]uint64{tag}, cmd)
	} else {
		c.gate.Admit(tag, cmd)
	}
	c.last = cmd
	c.release()
	return r
}

func (c *conn) release() {
	for t := c.gate.Release(); t != nil; t = c.gate.Release() {
		c.w.requests[t.Tags()[0]].ticket = t
		c.forward(t.Tags(), t.Command())
	}
}

// forward submits one command for some requests.
func (c *conn) forward(tags []uint64, cmd command.Command) {
	var members []*request
	for _, tag := range tags {
		members = append(members, c.w.requests[tag])
	}
	c.w.oracle.submitted[identity(cmd)] = true
	if instead := cmd.WatchWithoutRoom(); instead != nil {
		c.w.oracle.submitted[identity(instead)] = true
	}
	// The judge looks for what was last sent for a request. After OOM that is
	// its own command again, and no longer the transaction.
	for _, r := range members {
		r.command, r.members = bytes.Clone(cmd), members
	}
	if len(tags) > 1 {
		c.w.reached["sent several commands of a connection as one"]++
	}
	c.submit(submit.Pack(nil).Append(tags[0], cmd))
}

func (c *conn) hear(replies submit.Pack) {
	w := c.w
	for tag, reply, rest, ok := replies.Next(); ok; tag, reply, rest, ok = rest.Next() {
		first := w.requests[tag]
		if first.reply != nil {
			w.failf("request %d was answered twice: %v and %v", tag, first.reply, command.Reply(reply))
			return
		}
		if c.learn(tag, reply) {
			continue
		}
		if first.ticket == nil {
			c.answer(tag, reply)
			continue
		}
		for tag, reply := range first.ticket.Replies(reply) {
			c.answer(tag, reply)
		}
		c.gate.Done(first.ticket)
	}
	c.release()
}

func (c *conn) answer(tag uint64, reply command.Reply) {
	r := c.w.requests[tag]
	r.reply, r.answeredAt = bytes.Clone(reply), c.w.now
	c.w.tracef("reply %d: %v", tag, r.reply)
	if reply.Code() == command.CodeSessionExpired {
		c.w.reached["told a client that its session had expired"]++
	}
}

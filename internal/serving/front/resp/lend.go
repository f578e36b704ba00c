package resp

import (
	"sync"

	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Of thousands of connections, few have a request at any moment. So each borrows a reader while it has input, and a
// pipeline until it has been answered. Those are then in the processor's cache, which a connection's own would
// long have left, and even a first request allocates next to nothing. What has grown large stays with its connection.

// lentBytes is the most that the buffers of either may hold when it is given back.
const lentBytes = 4 << 10

// lender has the readers and pipelines that no connection is using.
type lender struct{ readers, pipelines sync.Pool }

// lentPipeline knows which connection has it.
type lentPipeline struct {
	owner *conn
	// delivered is the spare half of the owner's inbox.
	delivered submit.Pack
	pipeline
}

// fetch asks for the memory that replies will pass through. It has left the cache while they were awaited.
func (p *lentPipeline) fetch() {
	prefetch.Value(p)
	prefetch.Slice(p.ring)
	prefetch.Room(p.delivered)
	prefetch.Room(p.out)
}

func newPipeline(config *Config) *lentPipeline {
	p := new(lentPipeline)
	p.gate.OrdersWrites, p.gate.Store = config.Backend.OrdersWrites(), config.Store
	_, p.gate.KeepsOrder = config.Backend.(submit.Orderer)
	p.sawError = func(cmd command.Command, reply command.Reply) { p.owner.noteError(cmd, reply) }
	p.isExpired = func(came dates) bool { return p.owner.admission.isExpired(p.owner.user, came) }
	return p
}

// equip gives a connection what it lacks for reading. Like the others here, it needs the connection's lock.
func (l *lender) equip(c *conn) {
	if c.reader != nil {
		return
	}
	if c.reader, _ = l.readers.Get().(*reader); c.reader == nil {
		c.reader = &reader{in: make([]byte, 0, firstInputBytes)}
	}
	c.reader.conn, c.reader.reply.resp3, c.reader.calls.Prefix = c, c.resp3, c.prefix
	if c.pipe != nil {
		return
	}
	if c.pipe, _ = l.pipelines.Get().(*lentPipeline); c.pipe == nil {
		c.pipe = newPipeline(&c.server.config)
	}
	p := c.pipe
	prefetch.Room(p.commands.bytes)
	prefetch.Room(p.ready)
	p.owner, p.budget, p.head, p.tail, p.unsent = c, c, c.nextTag, c.nextTag, c.nextTag
}

// takeBack is for a connection that waits for input.
func (l *lender) takeBack(c *conn) {
	if r := c.reader; len(r.in) == 0 && !c.transaction.open && c.user != nil && r.memory() <= lentBytes {
		c.reader, r.conn = nil, nil
		l.readers.Put(r)
		l.takeBackPipeline(c)
	}
}

// takeBackPipeline leaves one that is wary of long replies.
func (l *lender) takeBackPipeline(c *conn) {
	if p := c.pipe; c.reader == nil && c.phase == open && c.idle() && p.tail >= p.carefulUntil && p.memory()+cap(p.delivered) <= lentBytes {
		c.pipe, c.nextTag = nil, p.tail
		p.gate.Forget()
		p.owner, p.longReplies, p.roamers, p.resends, p.lateUntil = nil, longReplies{}, roamers{}, resends{}, 0
		l.pipelines.Put(p)
	}
}

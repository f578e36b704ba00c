package resp

import (
	"sync"

	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// inbox receives replies from the backend. It has a lock of its own because
// delivery must never wait for the connection, and may come from inside Submit.
type inbox struct {
	mu      sync.Mutex
	replies submit.Pack
	socket  *poll.Conn
	// first is room for a lone reply, in memory that a delivery touches anyway.
	first [72]byte
}

func (i *inbox) deliver(replies submit.Pack) {
	i.mu.Lock()
	if i.replies == nil {
		i.replies = i.first[:0]
	}
	i.replies = append(i.replies, replies...)
	i.mu.Unlock()
	i.socket.Wake()
}

func (i *inbox) take(spare submit.Pack) submit.Pack {
	i.mu.Lock()
	defer i.mu.Unlock()
	replies := i.replies
	if cap(replies) <= len(i.first) {
		i.replies = nil
		return append(spare[:0], replies...)
	}
	i.replies = spare[:0]
	return replies
}

func (i *inbox) shrink() {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.replies = append(submit.Pack(nil), i.replies...)
}

// writeReplies moves replies from the inbox to the socket.
func (c *conn) writeReplies() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.phase > switching || c.pipe == nil {
		return
	}
	c.pipe.fetch()
	c.pipe.delivered = c.inbox.take(c.pipe.delivered)
	if c.pipe.completeAll(c.pipe.delivered); c.pipe.seen {
		c.pipe.delivered = shrunk(c.pipe.delivered)
	}
	c.dispatchQueued()
	if c.starved() && c.idle() {
		c.trimPipeline()
	}
	c.server.lender.takeBackPipeline(c)
}

// dispatchQueued submits the commands that may go, and writes the replies whose
// turn has come.
func (c *conn) dispatchQueued() {
	if c.phase < handedOver && c.socket.Closed() {
		c.abort() // what a reset connection has left queued must charge nothing
	}
	if c.phase == aborted {
		return
	}
	c.submit()
	if c.writeOutput(); c.pipe.resends.hangUp {
		c.abort()
	}
	if c.phase < handedOver {
		c.coverReplies()
	}
}

func (c *conn) writeOutput() {
	if len(c.pipe.out) == 0 {
		return
	}
	if _, err := c.socket.Write(c.pipe.out); err != nil {
		c.abort()
		return
	}
	if c.pipe.out = c.pipe.out[:0]; c.pipe.seen {
		c.pipe.out, c.pipe.seen = shrunk(c.pipe.out), false
	}
	if c.pipe.waitsForRoom() {
		c.submit() // the write may have made some
	}
}

// submit passes on the commands that are ready, and the count of those refused.
func (c *conn) submit() {
	for {
		commands, arrivedAt := c.pipe.takeReady()
		if c.pipe.slowed {
			c.admission.slowedAt, c.pipe.slowed = sinceStart(), c.pipe.backlog > 0
		}
		if len(commands) == 0 && c.admission.refused == 0 {
			return
		}
		if c.server.submitsNoMore.Load() {
			c.refuse(commands, replyShuttingDown)
			c.admission.refused = 0
			continue
		}
		if c.admission.source == nil {
			c.admission.source = c.server.config.Backend.Open(c.inbox.deliver)
			c.socket.Uses(c.admission.source)
		}
		terms := c.admission.termsUnder(c.pipe.readyDates.deadline, c.user, arrivedAt)
		if len(commands) > 0 && c.pipe.readyWaited && arrivedAt < c.pipe.lateUntil && !terms.Patient {
			c.admission.refused += c.refuse(commands, admit.Overloaded)
			continue
		}
		terms.Ordered, terms.Ranked = c.pipe.gate.KeepsOrder, !c.pipe.gate.KeepsOrder
		terms.Refused, c.admission.refused = c.admission.refused, 0
		if earliest := c.pipe.readyDates.earliest; earliest != noReserve {
			terms.Doubt = max(0, terms.At.Sub(started)-terms.Age-earliest)
		}
		keepArrivals(commands, terms)
		c.admission.source.Submit(commands, terms)
	}
}

var replyShuttingDown = command.AppendError(nil, command.CodeLoading, "shutting down; the command did not run")

// refuse answers in the backend's place.
func (c *conn) refuse(commands submit.Pack, refusal command.Reply) (count int) {
	var replies submit.Pack
	for tag, _, rest, ok := commands.Next(); ok; tag, _, rest, ok = rest.Next() {
		replies, count = replies.Append(tag, refusal), count+1
	}
	c.inbox.deliver(replies)
	return count
}

package replica

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/call"
	"github.com/tallyhouse/tallyhouse/internal/quota"
)

// Port is one client connection's queue. It may outlive a Node.
type Port struct {
	// Deliver receives the replies, as in call.Backend.
	Deliver func(replies call.Pack)

	// queue[taken:] holds the waiting commands, and arrivals says when they came.
	queue    call.Pack
	taken    int
	arrivals []arrival
	replies  call.Pack
	// countedFrom is that of the storm, when it last counted this port.
	countedFrom time.Duration
}

// arrival describes the commands in a port's queue up to an offset.
type arrival struct {
	end          int
	at, deadline time.Duration
	// direct means that the sender named no patience, so it is no edge.
	direct bool
}

func (n *Node) enqueue(p *Port, commands call.Pack, a arrival) {
	if len(commands) == 0 {
		return
	}
	if len(p.arrivals) == 0 {
		n.waiting = append(n.waiting, p)
	}
	p.compact()
	if p.queue == nil && len(commands) > portKeptBytes {
		p.queue = n.spares.borrow()
	}
	p.queue = append(p.queue, commands...)
	a.end = len(p.queue)
	p.arrivals = append(p.arrivals, a)
	n.queuedBytes += len(commands)
}

// compact reuses the front of the queue once it is the larger part.
func (p *Port) compact() {
	if p.taken <= len(p.queue)/2 {
		return
	}
	p.queue = p.queue[:copy(p.queue, p.queue[p.taken:])]
	for i := range p.arrivals {
		p.arrivals[i].end -= p.taken
	}
	p.taken = 0
}

// advance takes bytes of the first arrival off a port's queue.
func (n *Node) advance(p *Port, bytes int) {
	p.taken += bytes
	n.queuedBytes -= bytes
	switch {
	case p.taken < p.arrivals[0].end:
	case len(p.arrivals) > 1:
		p.arrivals = p.arrivals[1:]
	default:
		p.queue, p.taken, p.arrivals = n.spares.empty(p.queue, n.Bounds.QueueBytes), 0, p.arrivals[:0]
	}
}

func (n *Node) reply(p *Port, tag uint64, r quota.Reply) {
	if len(p.replies) == 0 {
		n.answered = append(n.answered, p)
	}
	if p.replies == nil {
		p.replies = n.spares.borrow()
	}
	p.replies = p.replies.Append(tag, r)
}

func (n *Node) deliverReplies() {
	for _, p := range n.answered {
		p.Deliver(p.replies)
		p.replies = n.spares.empty(p.replies, n.Bounds.QueueBytes)
	}
	clear(n.answered)
	n.answered = n.answered[:0]
}

package sim

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/serving/order"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// chaining has a connection through an edge use chains, as a front end does.
type chaining struct {
	order.Chain
	edge *edge
	// Each command takes stride positions, so that a short run sees leases and pauses end.
	position, stride uint64
	// eager stands for conflicts on keys that the run leaves out.
	eager bool

	// backlog has the requests that have yet to enter the gate, and admitted counts those that are in it.
	backlog  []uint64
	admitted int
}

func (e *edge) newChaining(connection uint64) chaining {
	return chaining{edge: e, stride: []uint64{1, 2000, 9000}[connection%3], eager: connection%4 != 0}
}

func (c *conn) admitBacklog() {
	ch := &c.chaining
	for ; len(ch.backlog) > 0; ch.backlog = ch.backlog[1:] {
		tag, offered := ch.backlog[0], ch.edge != nil && ch.edge.cluster.Format() >= format.Eight
		if offered && ch.eager {
			ch.NoteConflict(ch.position)
		}
		cmd := c.w.requests[tag].asked
		if !ch.Steer(ch.position, cmd, ch.admitted == 0) {
			return
		}
		if ch.ID() != 0 {
			c.gate.Pass(tag, cmd)
		} else if c.gate.Admit(tag, cmd); offered && c.gate.Conflicted() {
			ch.NoteConflict(ch.position)
		}
		ch.admitted++
		ch.position += ch.stride
	}
}

// breaksChain reports whether a request must go again, and puts it back in the backlog.
func (c *conn) breaksChain(tag uint64, reply command.Reply) bool {
	ch := &c.chaining
	if ch.ID() == 0 || !reply.IsChainBroken() {
		return false
	}
	c.w.reached["sent a command again whose chain had broken"]++
	c.gate.Done(c.w.requests[tag].ticket)
	ch.Pause(ch.position)
	ch.admitted--
	ch.backlog = append(ch.backlog, tag)
	slices.Sort(ch.backlog)
	return true
}

// pipeline sends a few commands back to back, most of which then share a key.
func (c *clients) pipeline(conn *conn) {
	for range 2 + c.rand.IntN(4) {
		if s := c.command(); !c.stopped && !c.crowded(s) {
			conn.send(s.args, s.command)
		}
	}
}

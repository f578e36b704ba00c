package courier

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/call"
)

// Port is a source of commands, and the unit of fairness. Its zero value is
// ready for use with one courier.
type Port struct {
	// Owner is for the caller, to find its way back from an Answer.
	Owner any

	head, tail *command
	queued     int
	listed     bool // in Courier.ports
	closed     bool
	fullUntil  time.Duration // the end of the last census that counted it
	replies    call.Pack
}

func (p *Port) push(cmd *command) {
	if p.head == nil {
		p.head = cmd
	} else {
		p.tail.next = cmd
	}
	p.tail = cmd
	p.queued++
}

// Submit copies valid commands. Each gets exactly one answer under its tag.
// Zero patience asks for the default.
func (c *Courier) Submit(now time.Duration, port *Port, commands call.Pack, patience time.Duration) {
	if patience <= 0 {
		patience = c.config.Patience
	}
	for tag, body, rest, ok := commands.Next(); ok; tag, body, rest, ok = rest.Next() {
		c.stats.Commands++
		c.surge.arrived++
		if !c.hasRoom(port) {
			c.overload.dropped(now, 1, true)
			c.stats.Shed++
			c.answer(port, tag, replyOverloaded)
			continue
		}
		cmd := c.newCommand(body)
		cmd.port, cmd.tag = port, tag
		cmd.arrivedAt, cmd.patientUntil = now, now+min(patience, c.config.Deadline)
		port.push(cmd)
		c.queued++
		c.queuedBytes += len(body)
		c.list(port)
	}
}

// hasRoom keeps the last eighth of the memory for ports with nothing queued,
// so that a few heavy pipelines cannot shut out a crowd of lone requests.
func (c *Courier) hasRoom(port *Port) bool {
	if port.queued > 0 {
		return c.heldBytes < c.config.MaxBytes-c.config.MaxBytes/8
	}
	return c.heldBytes < c.config.MaxBytes
}

// Close drops a port's queued commands, and the answers to those already sent.
func (c *Courier) Close(port *Port) {
	port.closed = true
	for port.head != nil {
		c.finish(c.dequeue(port), nil)
	}
}

func (c *Courier) list(port *Port) {
	if !port.listed && port.head != nil {
		port.listed = true
		c.ports.push(port)
	}
}

func (c *Courier) dequeue(port *Port) *command {
	cmd := port.head
	port.head, cmd.next = cmd.next, nil
	port.queued--
	c.queued--
	c.queuedBytes -= len(cmd.body)
	return cmd
}

// nextPort takes the port whose turn it is off the list, and drops those of
// its commands that have waited too long. The caller lists it again.
func (c *Courier) nextPort(now time.Duration) *Port {
	port := c.ports.pop()
	port.listed = false
	for port.head != nil && c.outwaited(now, port.head) {
		c.drop(now, c.dequeue(port))
	}
	return port
}

// nextQueued returns the command whose turn it is, or nil if none is left.
func (c *Courier) nextQueued(now time.Duration) *command {
	for c.ports.len() > 0 {
		if port := c.nextPort(now); port.head != nil {
			cmd := c.dequeue(port)
			c.list(port)
			return cmd
		}
	}
	return nil
}

func (c *Courier) outwaited(now time.Duration, cmd *command) bool {
	return now > cmd.patientUntil ||
		c.overload.on && now-cmd.arrivedAt > overloadPatience+c.packInterval() ||
		// An outage that has outlasted one command's patience will likely
		// outlast the next's, and the caller has better things to do than wait.
		now-c.readyAt > c.config.Patience && !c.Ready()
}

// drop refuses a command that was never sent.
func (c *Courier) drop(now time.Duration, cmd *command) {
	c.stats.Shed++
	if !c.Ready() {
		c.finish(cmd, replyNoReplica)
		return
	}
	if c.limit.inFlight >= c.limit.allowed(c.overload.on)/2 {
		c.overload.dropped(now, 1, now-cmd.arrivedAt > c.config.Patience)
	}
	c.finish(cmd, replyOverloaded)
}

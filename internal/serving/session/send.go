package session

import (
	"cmp"
	"time"
)

const (
	// FullPackBytes is a pack that would gain nothing by waiting for more.
	FullPackBytes = 32 << 10
	// fullPackCommands would make such a pack, at a common size.
	fullPackCommands = 512
)

// dispatch sends queued commands, as credit and the pace allow. It returns
// the time before which it could send no more.
//
// A pack goes whole to one replica. Dealing its commands out to all five would
// spread the load no better over a millisecond, for five times the packets.
func (c *Client) dispatch(now time.Duration) (hold time.Duration) {
	c.pace.refillEvery = c.PackInterval()
	for c.queue.Len() > 0 {
		l, most := c.pick(now, 0, Silent), c.credit()
		if l == nil || !c.maySend(most) {
			// Only news from a replica can end this wait.
			return now + sweepEvery
		}
		if !c.makeFullPack(min(most, c.queue.Len())) && !c.pace.take(now) {
			break
		}
		c.fill(now, l, most)
		c.turn = l.replica + 1
	}
	return c.pace.readyAt()
}

// makeFullPack reports whether that many of the queued commands need not wait
// for the pace. Bytes count too: few long commands fit in a pack, and the pace
// alone would not carry them away as fast as they come.
func (c *Client) makeFullPack(commands int) bool {
	return commands >= fullPackCommands || commands*(c.queue.Bytes()/c.queue.Len()) >= FullPackBytes
}

// fill adds one pack's worth of queued commands to what a link will send.
func (c *Client) fill(now time.Duration, l *link, most int) {
	full := len(l.outgoing.Commands) + FullPackBytes
	overdueAt := now + c.overdueAfter(1)
	c.reviewAt = min(c.reviewAt, overdueAt, now+c.config.Deadline)
	var probing *pending
	for len(l.outgoing.Commands) < full && c.maySend(most) {
		cmd := c.nextQueued(now, l)
		if cmd == nil {
			break
		}
		cmd.sentAt, cmd.retryAt, cmd.giveUpAt = now, overdueAt, now+c.config.Deadline
		if cmd.chain != nil {
			cmd.board()
			full -= len(cmd.body)
		} else {
			c.number(now, cmd)
			to := cmp.Or(c.home(now, cmd), l)
			if c.appendCopy(now, cmd, to); to != l || !l.outgoing.takes(cmd.sentFor, cmd.date) {
				full -= len(cmd.body)
			}
		}
		most -= cmd.cost
		c.fly(cmd, +1)
		c.flying = append(c.flying, ref{cmd, cmd.life})
		c.budget.earn(budgetShare)
		c.gathering.commands++
		if probing == nil && len(cmd.after) == 0 {
			probing = cmd
		}
	}
	if c.sendBoarded(now); probing != nil {
		c.probe(now, probing)
	}
}

// board gives a chained command its link, and room in its session, but no number yet.
func (cmd *pending) board() {
	cmd.last, cmd.session = cmd.chain.link, cmd.chain.session
	cmd.session.reserve()
	cmd.last.boarded = append(cmd.last.boarded, cmd)
}

// sendBoarded numbers one link's commands after another's. Chains leave the queue by turns, a command
// each, and a replica remembers a run of numbers for little more than it spends on one that is alone.
func (c *Client) sendBoarded(now time.Duration) {
	for i := range c.links {
		l := &c.links[i]
		for _, cmd := range l.boarded {
			cmd.takeNumber()
			for k, p := range cmd.after {
				cmd.after[k].number = p.command.number
			}
			c.appendCopy(now, cmd, l)
		}
		l.boarded = l.boarded[:0]
	}
}

// send gives a link another copy of a command, unless its chain has moved to one that is as good.
func (c *Client) send(now time.Duration, cmd *pending, l *link) {
	if cmd.chain != nil {
		l = cmd.chain.together(now, cmd, l)
	}
	c.appendCopy(now, cmd, l)
	cmd.retryAt = now + c.overdueAfter(cmd.sends)
	c.reviewAt = min(c.reviewAt, cmd.retryAt)
}

func (c *Client) appendCopy(now time.Duration, cmd *pending, l *link) {
	cmd.sends++
	cmd.open++
	cmd.first, cmd.last = cmp.Or(cmd.first, l), l
	cmd.asked |= l.bit()

	tag := l.copies.push(sentCopy{ref: ref{cmd, cmd.life}, sentAt: now, open: true})
	pack := l.packFor(cmd)
	pack.Commands, pack.Date = pack.Commands.Append(tag, c.encode(cmd, l)), cmp.Or(pack.Date, cmd.date)
	l.sent++
	l.carriesID = l.carriesID || cmd.hasID

	// A pack has one timeout, and no command may be dropped for another's haste.
	until := cmd.patientUntil
	if cmd.sends > 1 {
		until = cmd.giveUpAt
	}
	pack.Timeout = max(pack.Timeout, min(until-now, c.config.Timeout), time.Millisecond)
}

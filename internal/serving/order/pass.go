package order

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const (
	// longRun is so many adds or reads of one key in a row that it pays to send the rest as one.
	longRun = 8
	// wariness is for how many commands none that could be joined passes on an edge, after one that cannot be chained, or a reply with a string.
	// The edge would hold up all of the connection's commands while such a one waits for its key, where the gate holds up only those on that key.
	wariness = 1 << 10
)

// Backend is what a gate may leave to the backend. With neither field set, that is nothing.
type Backend struct {
	// OrdersWrites is submit.Backend's, and KeepsOrder means that it is a submit.Orderer.
	OrdersWrites, KeepsOrder bool
}

// Passes reports whether the connection's next command may be sent without a ticket, ahead of all that is admitted
// later. It can then never be sent again. If not, it must be admitted. before is the command just ahead of it, or nil.
func (g *Gate) Passes(cmd, before command.Command) bool {
	if g.KeepsOrder && !g.suitsEdge(cmd, before) || !g.KeepsOrder && !(g.OrdersWrites && isPlainWrite(cmd)) {
		return false
	}
	if g.queues.count == 0 {
		return true
	}
	g.touches = cmd.Touches(g.touches[:0])
	defer clear(g.touches)
	for i := range g.touches {
		if g.queues.has(queueName(&g.touches[i])) {
			return false
		}
	}
	return true
}

func (g *Gate) suitsEdge(cmd, before command.Command) bool {
	if g.run++; before == nil || !isRepeat(before, cmd) {
		g.run = 0
	}
	if !cmd.MayBeChained() {
		g.waryFor = wariness
	}
	if g.waryFor > 0 {
		g.waryFor--
		return gainsNothingByWaiting(cmd)
	}
	return g.run < longRun
}

// gainsNothingByWaiting reports a command that an edge chains, and that the gate could not join to others, such as a charge.
// With tickets, those on one key would take a round trip each.
func gainsNothingByWaiting(cmd command.Command) bool {
	return !mayBePart(cmd, false) && isSurelyChained(cmd)
}

func isSurelyChained(cmd command.Command) bool { return cmd.MayBeChained() && !cmd.MayNeedRunner() }

// leaveIfOrdered lets others follow a command that has been released, if the backend keeps them behind
// it. A ticket that may have to go again stays until it is answered: one of several commands, or one for a runner.
func (g *Gate) leaveIfOrdered(t *Ticket) {
	if t.state != single || len(t.tags) > 1 {
		return
	}
	cmd := t.member(0)
	if g.OrdersWrites && isPlainWrite(cmd) || g.KeepsOrder && (g.waryFor == 0 && isSurelyChained(cmd) || gainsNothingByWaiting(cmd)) {
		g.leave(t)
	}
}

// isPlainWrite reports a command that a replica keeps in order. It may send a read or
// an add a second time, and whatever goes to a runner takes effect when that is done.
func isPlainWrite(cmd command.Command) bool {
	return cmd.Mode() == command.ModeWrite && !cmd.MayBeOvertaken()
}

package order

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// All of these count a connection's commands.
const (
	// chainLease is how long one conflict speaks for a chain.
	chainLease = 1 << 16
	// chainPause is how long a connection stays with its gate after a chain has broken, or a command could not join one.
	chainPause = 1 << 13
	// chainPatience is how long a connection waits for a moment with nothing unanswered, before it makes one.
	chainPatience = 32
)

// Chain decides when a connection leaves its order to the backend, as submit.Terms.Chain allows. Its commands then
// pass the gate at once. The zero value is ready for use.
//
// A chain begins when the gate has had to hold a command for a conflict. Until then the gate does better: it keeps
// adds and reads commuting, sends a run of them as one, and has no read's reply stored. It also serves scripts.
//
// A connection can change from one way to the other only while nothing is unanswered. That may cost a round trip.
type Chain struct {
	id   uint32
	open bool
	// A chain is wanted from one position until another. None is before pausedUntil.
	from, until, pausedUntil uint64
}

// ID is for submit.Terms.Chain.
func (c *Chain) ID() uint32 {
	if c.open {
		return c.id
	}
	return 0
}

// NoteConflict takes the position of a command that the gate holds for a conflict, if the backend takes chains.
func (c *Chain) NoteConflict(position uint64) {
	if position >= max(c.until, c.pausedUntil) {
		c.from, c.until = position, position+chainLease
	}
}

// Awaited reports whether a chain would begin at some position, if nothing were unanswered.
func (c *Chain) Awaited(position uint64) bool { return !c.open && position < c.until }

// Pause ends the chain, or puts off the next. It takes the position of the connection's newest command.
func (c *Chain) Pause(position uint64) { c.until, c.pausedUntil = 0, position+chainPause }

// Steer chooses the way of the next command, which ID then tells. idle says that all before it are answered.
// If it reports false, the command must wait until they are.
func (c *Chain) Steer(position uint64, cmd command.Command, idle bool) bool {
	if !cmd.MayBeChained() {
		c.Pause(position)
	}
	wanted := position < c.until
	switch {
	case wanted == c.open:
	case idle:
		c.open, c.id = wanted, max(c.id+1, 1)
	case c.open:
		return position >= c.pausedUntil // a lease that has run out is worth no wait
	default:
		return position < c.from+chainPatience
	}
	return true
}

// Pass is Admit for a command of a chain, which waits for nothing.
func (g *Gate) Pass(tag uint64, cmd command.Command) {
	g.pushReady(g.newTicket(tag, cmd, command.ModeWrite, 0))
}

// Conflicted reports whether the command that was admitted last conflicts with the last before it on one of its keys.
func (g *Gate) Conflicted() bool { return g.conflicted }

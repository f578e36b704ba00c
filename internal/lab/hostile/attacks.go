package hostile

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Attacks lists them all.
var Attacks = []Attack{
	{Name: "reused numbers", Commands: 360, next: reuseNumber},
	{Name: "skipped numbers", Commands: 12_000, next: skipNumbers},
	{Name: "unacknowledged replies", Commands: 240, next: neverAcknowledge},
	{Name: "flood of sessions", Commands: 12_000, next: openSession},
	{Name: "flood of ids", Commands: 360, Fills: true, next: takeIDs},
	{Name: "flood of holds", Commands: 600, Fills: true, next: takeHolds},
	{Name: "largest commands", Commands: 240, next: sendLargest},
	{Name: "commands at an expiry", prepare: setTraps, next: springTrap},
}

// reuseNumber gives one number to many commands.
func reuseNumber(c *Client) command.Command { return numbered(c.loud(), c.session(0), 1, 0) }

// skipNumbers leaves gaps, so that no two replies can share their bookkeeping.
func skipNumbers(c *Client) command.Command {
	const sessions = 100
	i := c.sent % sessions
	stride := [...]uint64{16, 16, 64, command.MaxUnacked - 1}[i%4]
	number := 1 + uint64(c.sent/sessions)*stride
	return numbered(c.small(), c.session(i), number, number-min(number, command.MaxUnacked))
}

// neverAcknowledge breaks no rule of the protocol.
func neverAcknowledge(c *Client) command.Command {
	return numbered(c.loud(), c.session(0), uint64(c.sent+1), 0)
}

// openSession also dates sessions so that they are about to end, or last longest.
func openSession(c *Client) command.Command {
	nearly := command.DefaultSessionHorizon - time.Duration(c.random.IntN(50))*time.Millisecond
	age := [...]time.Duration{0, 0, nearly, -nearly}[c.sent%4]
	return numbered(c.small(), c.newSession(age), 1, 0)
}

// lifeMs outlasts an attack. A few ids and holds ask for far longer, but not so
// many that no room is left for the attacks that follow.
func (c *Client) lifeMs() int64 {
	if c.random.IntN(32) == 0 {
		return [...]int64{time.Hour.Milliseconds(), command.MaxPeriodMs}[c.random.IntN(2)]
	}
	return 4000
}

// parts is at times the most, and otherwise anything less: a store may refuse the
// largest commands outright, and they would then show nothing.
func (c *Client) parts(most int) int { return min(1+c.random.IntN(most+most/4), most) }

// takeIDs makes long ids that remember long replies.
func takeIDs(c *Client) command.Command {
	life := c.lifeMs()
	return c.many(command.KindMulti, c.parts(100), func(id []byte) command.Command {
		return once(id, life, get(windowKey))
	})
}

// takeHolds puts them all on one key.
func takeHolds(c *Client) command.Command {
	life := c.lifeMs()
	return c.many(command.KindAll, c.parts(command.MaxChecks), func(hold []byte) command.Command { return reserve(hold, life) })
}

// sendLargest goes up to each limit on a command, and just past it.
func sendLargest(c *Client) command.Command {
	const mostKeys = (command.MaxCommandBytes - 2*command.MaxNumberingBytes) / (command.MaxKeyBytes + 3)
	var cmd command.Command
	switch c.random.IntN(6) {
	case 0:
		cmd = c.many(command.KindMGet, mostKeys, get)
	case 1:
		cmd = c.many(command.KindMGet, mostKeys+1, get)
	case 2:
		cmd = c.many(command.KindMulti, mostKeys, get)
	case 3:
		cmd = once(c.name(command.MaxKeyBytes), c.lifeMs(), c.many(command.KindAll, command.MaxChecks, window))
	default:
		cmd = c.loud()
	}
	if c.random.IntN(2) == 0 {
		return cmd
	}
	return numbered(cmd, c.session(0), uint64(c.sent+1), uint64(c.sent))
}

// trap is the name of an id, a hold and a key that all end at one moment. A
// proposer may find them alive, and so see no need for room, when they will have
// ended by the time that the command runs.
type trap struct {
	name []byte
	ends command.Time
}

const (
	traps = 30
	// trapLead leaves time to fill the store before the first trap ends.
	trapLead = time.Second
	trapGap  = 20 * time.Millisecond
)

func setTraps(c *Client) (commands []command.Command) {
	if !c.user.Writes {
		return nil
	}
	first := trapLead + time.Duration(c.random.Int64N(int64(trapGap)))
	for i := range traps {
		name, life := c.name(20), first+time.Duration(i)*trapGap
		c.traps = append(c.traps, trap{name, c.now + command.Time(life)})
		commands = append(commands, once(name, life.Milliseconds(), get(counterKey)), reserve(name, life.Milliseconds()),
			command.Op{Kind: command.KindTake, Key: name, N: 1, Limit: 1, PeriodMs: life.Milliseconds()}.Append(nil))
	}
	return commands
}

// springTrap keeps at a trap from its end until the next one's. Whatever gets
// through sets the trap again, for a millisecond.
func springTrap(c *Client) command.Command {
	for len(c.traps) > 0 && c.now > c.traps[0].ends+command.Time(trapGap) {
		c.traps = c.traps[1:]
	}
	if len(c.traps) == 0 || c.now < c.traps[0].ends {
		return nil
	}
	switch name := c.traps[0].name; c.random.IntN(8) {
	case 0:
		return reserve(name, 1)
	case 1:
		return command.Op{Kind: command.KindTake, Key: name, N: 1, Limit: 1, PeriodMs: 1}.Append(nil)
	default:
		return once(name, 1, c.many(command.KindAll, c.parts(command.MaxChecks), window))
	}
}

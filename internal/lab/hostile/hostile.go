// Package hostile makes the commands of clients that want to break a bound or to
// lock others out. The simulator and the fault suite both send them, against a
// full store with the least bounds that a replica accepts.
//
// It reads no clock and draws no number of its own, so a seed decides it.
package hostile

import (
	"encoding/base64"
	"math/rand/v2"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Prefix begins every key and id that a hostile client uses.
const Prefix = "evil:"

// The keys that Foothold makes. A GET of the window fails, with a long reply.
var (
	counterKey = []byte(Prefix + "n")
	windowKey  = []byte(Prefix + "w")
)

// Foothold makes the keys that attacks rely on. It must run while there is room.
func Foothold() command.Command {
	return group(command.KindMulti,
		command.Op{Kind: command.KindSet, Key: counterKey, N: 1 << 60}.Append(nil),
		window(windowKey))
}

// Attack is one way to misbehave.
type Attack struct {
	Name string
	// Commands is how many it takes, from all clients together, to pass the
	// least bounds several times over if nothing resists.
	Commands int
	// Fills means that the attack itself is to take the last of the room.
	Fills bool
	// Setup is for an admin to run before it, while there is room.
	Setup []command.Command

	prepare func(*Client) []command.Command
	next    func(*Client) command.Command
}

// User is who makes an attack.
type User struct {
	Name string
	// Writes is false for a user who may only read.
	Writes bool
	// Victims are other users, whose share of the sessions it tries to take.
	Victims []string
}

// Client is one connection's share of an attack.
type Client struct {
	attack Attack
	random *rand.Rand
	user   User
	now    command.Time
	// sent counts the commands so far, of a total of share.
	sent, share int
	sessions    []command.SessionID
	traps       []trap
	// call is the latest that it has begun on an account.
	call account.Command
}

// NewClient returns one of so many clients that make the attack together.
func (a Attack) NewClient(random *rand.Rand, user User, clients int) *Client {
	return &Client{attack: a, random: random, user: user, share: a.Commands / clients}
}

// Prepare returns the commands that must run before the store is full.
func (c *Client) Prepare(now command.Time) []command.Command {
	if c.now = now; c.attack.prepare == nil {
		return nil
	}
	return c.attack.prepare(c)
}

// Next returns a command, which need not be valid, or nil if none is due yet.
func (c *Client) Next(now command.Time) command.Command {
	c.now = now
	cmd := c.attack.next(c)
	if cmd != nil {
		c.sent++
	}
	return cmd
}

// Done reports whether the client has sent its share, and has nothing to wait for.
func (c *Client) Done() bool { return c.sent >= c.share && len(c.traps) == 0 }

// session returns the client's i-th session, which is born when it is first used.
func (c *Client) session(i int) command.SessionID {
	for len(c.sessions) <= i {
		c.sessions = append(c.sessions, c.newSession(0))
	}
	return c.sessions[i]
}

// newSession is mostly the user's own, and always if it is the client's first.
func (c *Client) newSession(age time.Duration) command.SessionID {
	owner := command.OwnerOf(c.user.Name)
	if c.sent > 0 && c.random.IntN(4) == 0 {
		owner = command.Nobody
		if i := c.random.IntN(1 + len(c.user.Victims)); i < len(c.user.Victims) {
			owner = command.OwnerOf(c.user.Victims[i])
		}
	}
	return owner.NewSessionID(c.now-command.Time(age), c.random.Uint64())
}

// name is new, and random so that a snapshot cannot compress it.
func (c *Client) name(bytes int) []byte {
	noise := make([]byte, bytes)
	for i := range noise {
		noise[i] = byte(c.random.Uint32())
	}
	return base64.RawStdEncoding.AppendEncode([]byte(Prefix), noise)[:bytes]
}

// small is the cheapest command that is no plain read.
func (c *Client) small() command.Command {
	if c.user.Writes {
		return command.Op{Kind: command.KindAdd, Key: counterKey, N: -1}.Append(nil)
	}
	return group(command.KindMulti)
}

// loud is a command like no other, with the longest reply that there is.
func (c *Client) loud() command.Command {
	last := command.Op{Kind: command.KindGet, Key: c.name(20)}
	if c.user.Writes {
		last = command.Op{Kind: command.KindAdd, Key: counterKey, N: -1 - c.random.Int64N(1<<30)}
	}
	cmd := command.AppendGroup(nil, command.KindMulti, command.MaxOps)
	for range command.MaxOps - 1 {
		cmd = command.Op{Kind: command.KindGet, Key: windowKey}.Append(cmd)
	}
	return last.Append(cmd)
}

// many is a group of parts that each have a new name of the greatest length.
func (c *Client) many(kind command.Kind, parts int, part func(name []byte) command.Command) command.Command {
	cmd := command.AppendGroup(nil, kind, parts)
	for range parts {
		cmd = append(cmd, part(c.name(command.MaxKeyBytes))...)
	}
	return cmd
}

func group(kind command.Kind, parts ...command.Command) command.Command {
	cmd := command.AppendGroup(nil, kind, len(parts))
	for _, part := range parts {
		cmd = append(cmd, part...)
	}
	return cmd
}

func get(key []byte) command.Command { return command.Op{Kind: command.KindGet, Key: key}.Append(nil) }

// window makes a key that lasts for decades, with no more than a spender's rights.
func window(key []byte) command.Command {
	return command.Op{Kind: command.KindWindow, Key: key, N: 1, Limit: 10, PeriodMs: command.MaxPeriodMs}.Append(nil)
}

func reserve(hold []byte, lifeMs int64) command.Command {
	return command.Op{Kind: command.KindReserve, Key: counterKey, Hold: hold, N: 1, TTLMs: lifeMs}.Append(nil)
}

func once(id []byte, lifeMs int64, cmd command.Command) command.Command {
	return append(command.AppendOnce(nil, id, lifeMs), cmd...)
}

// numbered differs from command.AppendNumbered in that it numbers reads too.
func numbered(cmd command.Command, session command.SessionID, number, acked uint64) command.Command {
	write := window(windowKey)
	head := command.AppendNumbered(nil, write, session, number, acked)
	return append(head[:len(head)-len(write)], cmd...)
}

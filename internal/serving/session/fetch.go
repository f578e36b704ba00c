package session

import (
	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

// A command has left the cache by the time of its reply, and again by the time that it is reused.

// fetchedAtOnce commands fit in the nearest cache, with their sources.
const fetchedAtOnce = 24

// fetchAnswered asks for the commands of the first few replies, and returns the other replies.
func (l *link) fetchAnswered(replies submit.Pack) submit.Pack {
	commands := make([]*pending, 0, fetchedAtOnce)
	for len(commands) < fetchedAtOnce {
		tag, _, rest, ok := replies.Next()
		if replies = rest; !ok {
			break
		}
		if l.copies.holds(tag) {
			commands = append(commands, l.copies.at(tag).command)
		}
	}
	for _, cmd := range commands {
		prefetch.Value(cmd)
	}
	for _, cmd := range commands {
		if cmd.chain == nil { // or its source has many
			prefetch.Value(cmd.source)
		}
	}
	return replies
}

// fetchSpares asks for the next spare's buffers, and for the spare behind it.
func (c *Client) fetchSpares() {
	if next := c.spare; next != nil {
		prefetch.Value(next.next)
		prefetch.Room(next.body)
		prefetch.Room(next.after)
	}
}

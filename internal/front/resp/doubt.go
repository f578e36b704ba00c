package resp

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/command"
	"github.com/tallyhouse/tallyhouse/internal/submit"
)

// An id is judged as of its try's arrival. But the kernel dates all that waits in a socket by
// its last byte, and while the process is paused nobody sees the first. So a try may have come
// at any time since its socket was last seen to be empty, and it goes on with that doubt.

// doubtOfRead is how much earlier than its date the input that was just read may have come.
func (c *conn) doubtOfRead(dated time.Duration) time.Duration {
	notBefore := c.socket.NotBefore()
	if notBefore.IsZero() {
		return 0
	}
	return max(0, dated-notBefore.Sub(started))
}

// endIsDated reports that the date of a read which has emptied the socket is that of its last byte. TLS keeps
// back bytes that may be the dated ones, and a client's close renews the date as a byte would.
func (c *conn) endIsDated() bool {
	return c.server.config.TLS == nil && c.socket.IsStamped()
}

// markDoubt is for a command that has just been read. The least doubt is not worth a system call to be rid of.
func (c *conn) markDoubt(cmd command.Command) {
	if a := &c.admission; cmd.TakesArrival() && !(a.last && a.doubt > time.Millisecond && c.endIsDated()) {
		cmd.AddDoubt(a.doubt)
	}
}

// markExcused tells commands how much longer they have been here than their terms say.
func (a *admission) markExcused(commands submit.Pack, arrivedAt time.Duration, terms submit.Terms) {
	commands.AddDoubt(a.excused(arrivedAt, terms))
}

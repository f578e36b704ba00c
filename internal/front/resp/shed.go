package resp

import (
	"errors"
	"strconv"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/admit"
	"github.com/tallyhouse/tallyhouse/internal/call"
)

var (
	replyOverloaded = appendReply(nil, admit.Overloaded, false)
	errDeadline     = errors.New("ERR the deadline must be 0 to 60000 milliseconds")
)

// admission is a connection's side of package admit.
type admission struct {
	// deadline is what TH.DEADLINE set, or zero.
	deadline time.Duration
	// arrivedAt is when the kernel received the input that is being run.
	arrivedAt time.Duration
	// credit is what the backend will take of that input.
	credit call.Credit
	// refused counts the commands beyond it that the backend has not heard of.
	refused int
}

var started = time.Now()

func sinceStart() time.Duration { return time.Since(started) }

// The methods below need mu.

// setDeadline is TH.DEADLINE ms.
func (c *conn) setDeadline(args [][]byte) error {
	ms, err := strconv.ParseUint(string(args[0]), 10, 32)
	if err != nil || ms > 60_000 {
		return errDeadline
	}
	c.submit() // under the old one
	c.admission.deadline = time.Duration(ms) * time.Millisecond
	c.drawCredit()
	return c.ok()
}

func (c *conn) terms(arrivedAt time.Duration) call.Terms {
	terms := call.Terms{Patience: c.admission.deadline, Age: sinceStart() - arrivedAt}
	if c.user != nil {
		if terms.User = c.user.Name(); terms.Patience == 0 {
			terms.Patience = c.user.Deadline()
		}
	}
	return terms
}

// drawCredit comes before any input is run, and after each wait in the middle of it.
func (c *conn) drawCredit() {
	if c.admission.credit = call.Unlimited; c.port != nil {
		c.admission.credit = c.port.Credit(c.terms(c.admission.arrivedAt))
	}
}

// paused reports whether the backend wants no more from this connection for now.
func (c *conn) paused() bool { return c.admission.credit.Pause && c.pipe.depth() > 0 }

// shed refuses the next command if the credit is used up, and reports that.
func (c *conn) shed() bool {
	if c.admission.credit.Commands > 0 {
		c.admission.credit.Commands--
		return false
	}
	c.admission.refused++
	c.pipe.addAnswered(replyOverloaded)
	return true
}

// submit passes on the commands that are ready, and the count of those refused.
func (c *conn) submit() {
	for {
		commands, arrivedAt := c.pipe.takeReady()
		if len(commands) == 0 {
			if arrivedAt = c.admission.arrivedAt; c.admission.refused == 0 {
				return
			}
		}
		if c.port == nil {
			c.port = c.server.config.Backend.Open(c.inbox.deliver)
		}
		terms := c.terms(arrivedAt)
		terms.Refused, c.admission.refused = c.admission.refused, 0
		c.port.Submit(commands, terms)
	}
}

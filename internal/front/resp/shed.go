package resp

import (
	"math"

	"github.com/tallyhouse/tallyhouse/internal/call"
	"github.com/tallyhouse/tallyhouse/internal/quota"
)

var replyOverloaded = appendReply(nil, quota.AppendError(nil, quota.CodeTryAgain, "overloaded; the command did not run"), false)

// ration is what an overloaded backend will take of one read. A storm is mostly
// commands to refuse, and refusing them here spares translating them and
// keeping them in order, which is most of what a command costs.
type ration struct {
	room, refused int
}

// The methods below need mu.

func (c *conn) drawRation() {
	c.ration = ration{room: math.MaxInt}
	if gauge, ok := c.port.(call.Gauge); ok {
		c.ration.room = gauge.Room()
	}
	// Refusals wait behind any command that is let in, and a starved pipeline
	// holds too few to empty its socket.
	if _, ok := c.port.(call.Watcher); ok && c.ration.room < math.MaxInt && c.starved() {
		c.ration.room = 0
	}
}

// shed refuses the next command if the ration is used up, and reports that.
func (c *conn) shed() bool {
	if c.ration.room > 0 {
		c.ration.room--
		return false
	}
	c.ration.refused++
	c.pipe.addAnswered(replyOverloaded)
	return true
}

func (c *conn) reportShed() {
	if c.ration.refused > 0 {
		c.port.(call.Gauge).Refused(c.ration.refused)
	}
}

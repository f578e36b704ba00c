package resp

import (
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A connection may run one command however short memory is, and RESP can spell a reply at five
// times its length. So a reply can come for which its user's buffers have no room. Mostly the socket
// takes it at once. What the socket does not take is paid for from a reserve, and a connection
// that finds none is closed. Otherwise thousands could each keep a long reply that nobody had planned for.
const (
	// reservePart is the size of the reserve, as one in so many of the buffers.
	reservePart       = 4
	leastReserveBytes = 16 * maxReplyBytes
	// commandCopies are kept of a call in flight: in the slots, in the last pack, and by the backend.
	commandCopies = 2 + backendCopies
)

// ReserveBytes is what a server may hold beyond its Limits.MaxBufferBytes.
func ReserveBytes(bufferBytes int64) int64 { return max(bufferBytes/reservePart, leastReserveBytes) }

// overdraft is the part of a connection's charge for which its user had no room.
type overdraft struct {
	bytes int
	// commandBytes is for the commands in flight that grew beyond their input without room.
	commandBytes int
	// covered is what reserve has given for both.
	covered int
	reserve *share.Portion
}

// follow takes a change of the charge, and what the user has free after it.
func (o *overdraft) follow(change, free int) { o.bytes = max(0, min(o.bytes+change, -free)) }

// cover sets what is taken from the reserve, and reports false if that has too little.
func (o *overdraft) cover(bytes int, reserve func() *share.Portion) bool {
	if bytes == o.covered {
		return true
	}
	if o.covered == 0 {
		o.reserve = reserve()
	}
	if bytes < o.covered {
		o.reserve.Return(o.covered - bytes)
	} else if !o.reserve.Take(bytes - o.covered) {
		return false
	}
	o.covered = bytes
	return true
}

func (c *conn) usersReserve() *share.Portion { return c.server.reserve.For(c.user) }

// coverCommand reports whether there is room for a command. Most are paid for by the input
// that they came in, but EVALSHA turns a few bytes into a whole script. It needs mu.
func (r *request) coverCommand(cmd command.Command) bool {
	if len(cmd) <= max(smallFrameBytes, cap(r.reader.in)) {
		return true
	}
	o, bytes := &r.account.overdraft, commandCopies*len(cmd)
	if r.recount(); bytes <= r.account.buffers.Free() {
		return true
	}
	if !o.cover(o.covered+bytes, r.usersReserve) {
		return false
	}
	o.commandBytes += bytes
	return true
}

// coverReplies follows a write. It needs mu.
func (c *conn) coverReplies() {
	o := &c.account.overdraft
	if !c.writing() && c.pipe.kept == 0 && o.covered == 0 {
		return
	}
	c.recount()
	o.commandBytes = min(o.commandBytes, commandCopies*c.pipe.liveBytes)
	// The connection's place pays for its allowance.
	due := max(0, min(c.account.overdraft.bytes, c.outputBytes()+c.pipe.keptBytes)-allowanceBytes)
	if !o.cover(max(due, o.commandBytes), c.usersReserve) {
		c.server.count.closedStalled.Add(1)
		c.abort()
	}
}

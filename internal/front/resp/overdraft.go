package resp

import "github.com/tallyhouse/tallyhouse/internal/admit/share"

// A connection may run one command however short memory is, and RESP can spell a reply at five
// times its length. So a reply can come for which its user's buffers have no room. Mostly the socket
// takes it at once. What the socket does not take is paid for from a reserve, and a connection
// that finds none is closed. Otherwise thousands could each keep a long reply that nobody had planned for.
const (
	// reservePart is the size of the reserve, as one in so many of the buffers.
	reservePart       = 4
	leastReserveBytes = 16 * maxReplyBytes
)

// ReserveBytes is what a server may hold beyond its Limits.MaxBufferBytes.
func ReserveBytes(bufferBytes int64) int64 { return max(bufferBytes/reservePart, leastReserveBytes) }

// overdraft is the part of a connection's charge for which its user had no room.
type overdraft struct {
	bytes int
	// covered is what reserve has given for it.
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

// coverReplies follows a write. It needs mu.
func (c *conn) coverReplies() {
	if !c.writing() && c.pipe.kept == 0 && c.overdraft.covered == 0 {
		return
	}
	c.account()
	// The connection's place pays for its allowance.
	due := max(0, min(c.overdraft.bytes, c.outputBytes()+c.pipe.keptBytes)-allowanceBytes)
	if !c.overdraft.cover(due, func() *share.Portion { return c.server.reserve.For(c.user) }) {
		c.server.count.closedStalled.Add(1)
		c.abort()
	}
}

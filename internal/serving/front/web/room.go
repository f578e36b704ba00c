package web

import (
	"sync"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// The reply to a write is about as long as its request, whose bytes are paid for until it is
// answered. A read of a few bytes can show a long string, or many holds, to a client that never
// takes them. So that reply pays as it arrives, and is thrown away if it cannot.
const (
	// replyGrowth allows for JSON, which can spell a byte in six, for its buffer's
	// doubling, and for the copies on the way there.
	replyGrowth = 16
	// shortReplyBytes are covered by the connection's own place.
	shortReplyBytes = 256
)

var noRoomForReply = command.AppendError(nil, command.CodeTryAgain, "short of memory for long replies")

// roomKey finds a request's replyRoom in its context.
type roomKey struct{}

// replyRoom is what one request holds of its user's buffers.
type replyRoom struct {
	portion *share.Portion

	// mu is needed because a reply may arrive as the request is given up.
	mu       sync.Mutex
	taken    int
	released bool
}

func (r *replyRoom) take(bytes int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.released || bytes > r.portion.Spare() || !r.portion.Take(bytes) {
		return false
	}
	r.taken += bytes
	return true
}

func (r *replyRoom) release() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.released = true; r.taken > 0 {
		r.portion.Return(r.taken)
	}
}

// paying is a backend for one read, whose reply must find room.
type paying struct {
	submit.Backend
	room *replyRoom
}

func (p paying) Open(deliver func(submit.Pack)) submit.Source {
	return p.Backend.Open(func(replies submit.Pack) {
		if tag, reply, _, _ := replies.Next(); len(reply) > shortReplyBytes && !p.room.take(replyGrowth*len(reply)) {
			replies = submit.Pack(nil).Append(tag, noRoomForReply)
		}
		deliver(replies)
	})
}

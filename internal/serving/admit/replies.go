package admit

import (
	"encoding/binary"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

// Reply gives a command its one reply.
func (q *Queue) Reply(s *Source, tag uint64, reply []byte) {
	if !s.closed {
		s.replies = q.roomForReplies(s, len(reply)+2*binary.MaxVarintLen64).Append(tag, reply)
	}
}

func (q *Queue) roomForReplies(s *Source, bytes int) submit.Pack {
	if len(s.replies) == 0 {
		q.replied = append(q.replied, s)
	}
	return q.spares.grow(s.replies, bytes)
}

// Deliver hands over the replies so far. They are valid until the next Deliver, whatever is submitted or answered meanwhile.
func (q *Queue) Deliver(deliver func(*Source, submit.Pack)) {
	for _, replies := range q.delivered {
		q.spares.keepBuffer(replies)
	}
	clear(q.delivered)
	q.delivered = q.delivered[:0]
	for _, s := range q.replied {
		if !s.closed {
			s.reported.Store(int64(max(s.waited, 0) + s.setAside + q.credit.queued))
			deliver(s, s.replies)
		}
		q.delivered = append(q.delivered, s.replies)
		s.replies, s.setAside = nil, 0
	}
	clear(q.replied)
	q.replied = q.replied[:0]
}

package native

import (
	"net"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const (
	// Every connection has the least allowance, however short memory is.
	leastAllowanceBytes = 4 << 10
	mostAllowanceBytes  = 4 << 20
	// allowanceOverhead turns an allowance into memory: there is the input as well,
	// and buffers are larger than what they hold.
	allowanceOverhead = 3
	// An allowance grows to at most this fraction of what the others leave, so
	// that the first few clients cannot take everything.
	allowanceShare = 8
	reviewEvery    = time.Second

	// shortReplyBytes is set aside for each command, beside its own length.
	shortReplyBytes = 64
)

var (
	replyNoRoom  = command.AppendError(nil, command.CodeTryAgain, "too much is unanswered on this connection")
	replyTooLong = command.AppendError(nil, command.CodeUnknown, "no memory for the reply")
)

// allowance bounds what the server holds for one connection: the commands that
// are unanswered, and the frames that are unsent. When it is full the server
// stops reading, so a client that takes no replies gets no more made.
//
// It doubles as it fills, paid for from its user's portion of the buffers, and
// shrinks when it is not used. Nobody can take it away. So what others hoard
// may keep it from growing, but never slows a busy connection or ends one.
type allowance struct {
	pool *share.Portion
	out  *frame.Outbox[*poll.Conn]

	mu   sync.Mutex
	size int
	// due counts the unanswered commands, and reserved is their cost.
	due, reserved int
	// scanning is the cost of the scans under way.
	scanning int
	// borrowed pays for long replies that are unsent, and beyond the allowance.
	borrowed int
	// stuck means that we have waited for a reply in vain.
	stuck bool
	// peak is the most that was wanted since reviewedAt.
	peak       int
	reviewedAt time.Time
}

func newAllowance(pool *share.Portion, out *frame.Outbox[*poll.Conn]) *allowance {
	w := &allowance{pool: pool, out: out, reviewedAt: time.Now()}
	w.setSize(leastAllowanceBytes)
	return w
}

// cost allows for a command and its reply. Few replies are longer than that,
// and see deliver for those.
func cost(cmd []byte) int { return shortReplyBytes + len(cmd) }

// await returns how many bytes are free, once that is at least need. It returns
// 0 if they will not be soon.
func (w *allowance) await(need int) (free int) {
	var until time.Time
	for waitedFor := -1; w.awaitOutput(); {
		w.mu.Lock()
		fits := w.makeRoom(need)
		free, due, hopeless := w.size-w.used(), w.due, w.stuck || need > w.size
		w.mu.Unlock()
		if fits {
			return max(free, need)
		} else if hopeless {
			break
		}
		if due != waitedFor || time.Now().After(until) {
			waitedFor, until = due, time.Now().Add(timeouts.NativeStuck)
		}
		if !w.out.Conn.Wait(until) {
			w.mu.Lock()
			w.stuck = w.due > 0 && w.due == due
			w.mu.Unlock()
		}
	}
	return 0
}

// awaitOutput waits for the client to take most of what it has been sent, and
// reports false if it never will. Whatever the reader says on the spot, it says
// after this.
func (w *allowance) awaitOutput() bool {
	var until time.Time
	for !w.out.Conn.Closed() && w.out.Unsent() > w.bytes()/2 {
		if until.IsZero() {
			until = time.Now().Add(timeouts.NativeWrite)
		}
		if !w.out.Conn.Wait(until) && !w.out.Conn.Closed() {
			w.out.DropPeer()
		}
	}
	return !w.out.Conn.Closed()
}

// Read reads the connection once there is room for output, since TLS may answer
// what it reads by itself.
func (w *allowance) Read(p []byte) (int, error) {
	if !w.awaitOutput() {
		return 0, net.ErrClosed
	}
	return w.out.Conn.Read(p)
}

func (w *allowance) bytes() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.size
}

// most is the size that it could have now.
func (w *allowance) most() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	size := w.size
	for 2*size <= w.limit() {
		size *= 2
	}
	return size
}

// raise makes the allowance at least this large, if the pool allows.
func (w *allowance) raise(size int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.makeRoom(size - w.used())
}

// reserve notes commands that are about to be submitted.
func (w *allowance) reserve(commands, cost int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.due, w.reserved = w.due+commands, w.reserved+cost
	w.peak = max(w.peak, w.used())
}

// deliver sends replies, in the room that their commands leave. We do not
// remember each one's cost, so they leave the average.
func (w *allowance) deliver(replies submit.Pack, send func(submit.Pack)) {
	count := replies.Count()
	w.mu.Lock()
	defer w.mu.Unlock()
	left := int(int64(w.reserved) * int64(count) / int64(max(w.due, 1)))
	w.due, w.reserved, w.stuck = w.due-count, w.reserved-left, false
	if len(replies) > left && !w.makeRoom(len(replies)) && !w.borrow(len(replies)) {
		replies = shorten(replies)
	}
	send(replies)
}

// shorten gives up the long replies. A client that numbers its commands asks
// again, and gets the same outcome from this replica or another.
func shorten(replies submit.Pack) (short submit.Pack) {
	for tag, reply, rest, ok := replies.Next(); ok; tag, reply, rest, ok = rest.Next() {
		if len(reply) > shortReplyBytes {
			reply = replyTooLong
		}
		short = short.Append(tag, reply)
	}
	return short
}

// beginScan reserves up to want bytes, and returns how many.
func (w *allowance) beginScan(want int) (got int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.makeRoom(2 * want)
	got = min(want, max(w.size-w.used(), 0)/2)
	w.scanning += got
	return got
}

// endScan gives back what beginScan reserved, and reports whether the page fits.
func (w *allowance) endScan(got, pageBytes int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.scanning -= got
	return pageBytes <= got || w.makeRoom(pageBytes)
}

// review gives back what has not been wanted lately.
func (w *allowance) review(now time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.borrowed > 0 && w.used() <= w.size {
		w.borrow(0)
	}
	if now.Sub(w.reviewedAt) < reviewEvery {
		return
	}
	if w.size > leastAllowanceBytes && max(w.peak, w.used()) < w.size/4 {
		w.pool.Return(w.size / 2 * allowanceOverhead)
		w.setSize(w.size / 2)
	}
	w.peak, w.reviewedAt = 0, now
}

// close gives back everything. A late reply finds an allowance that cannot grow.
func (w *allowance) close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.pool.Return(w.paid() + w.borrowed)
	w.pool, w.borrowed = share.NewPool(0).For(nil), 0
	w.setSize(leastAllowanceBytes)
}

// The methods below need mu.

func (w *allowance) used() int { return w.reserved + w.scanning + w.out.Unsent() }
func (w *allowance) paid() int { return (w.size - leastAllowanceBytes) * allowanceOverhead }

func (w *allowance) limit() int {
	return min(mostAllowanceBytes, (w.pool.Free()+w.paid())/allowanceShare)
}

func (w *allowance) setSize(size int) {
	w.size = size
	w.out.Keep(size)
}

// borrow pays for what would not fit in the allowance after so many more bytes, if the user
// can spare that. A runner makes long replies in clumps, which a client soon takes.
func (w *allowance) borrow(bytes int) bool {
	more := max(w.used()+bytes-w.size, 0) - w.borrowed
	if more > max(w.pool.Spare(), 0) {
		return false
	}
	w.pool.Overdraw(more)
	w.borrowed += more
	return true
}

// makeRoom grows the allowance until need fits, and reports whether it does.
func (w *allowance) makeRoom(need int) bool {
	need += w.used()
	w.peak = max(w.peak, need)
	for need > w.size {
		if 2*w.size > w.limit() || !w.pool.Take(w.size*allowanceOverhead) {
			return false
		}
		w.setSize(2 * w.size)
	}
	return true
}

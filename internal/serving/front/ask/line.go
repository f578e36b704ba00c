package ask

import (
	"cmp"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/limit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

const (
	// A tag is a request's number, and then this many bits for a command's place in it.
	placeBits = 16
	// keptBytes is how much buffer outlives a burst.
	keptBytes = 8 << 10
)

// Caller says whose request it is, and how long they wait.
type Caller struct {
	User    *auth.User
	Arrived time.Time
	// Timeout counts from Arrived. Zero asks for the user's, or else the backend's.
	Timeout time.Duration
	// Persistent is as in submit.Terms.
	Persistent bool
	// Uncounted keeps failures out of Line.Usage. It is for commands that no tenant has asked for.
	Uncounted bool
}

// FromNow returns the caller of a later request, with what is left of its timeout.
// The backend would take the time that has passed for a backlog.
func (c Caller) FromNow() Caller {
	now := time.Now()
	if timeout := cmp.Or(c.Timeout, c.User.Deadline()); timeout > 0 {
		c.Timeout = max(timeout-now.Sub(c.Arrived), time.Nanosecond)
	}
	c.Arrived = now
	return c
}

// Line is Run for a connection that carries many requests at once. They share a
// source and its packs, and none needs a goroutine to wait for it. They run in no
// particular order. A Line is safe for concurrent use.
type Line struct {
	// Usage, if it is set before the first Ask, counts the tenants' commands that fail.
	Usage *usage.Meter

	source submit.Source

	mu       sync.Mutex
	requests limit.Map[uint64, *request]
	last     uint64
	// unsent has commands of one caller, which the next Flush submits.
	unsent submit.Pack
	caller Caller

	// Replies have a lock of their own, because they can come from inside Submit.
	delivering sync.Mutex
	delivered  submit.Pack
}

type request struct {
	commands []command.Command
	replies  []command.Reply
	due      int
	done     func([]command.Reply, error)
	counted  bool
}

// NewLine calls wake, which must not block, when there is work for Collect.
func NewLine(backend submit.Backend, wake func()) *Line {
	l := new(Line)
	l.source = backend.Open(func(replies submit.Pack) {
		l.delivering.Lock()
		l.delivered = append(l.delivered, replies...)
		l.delivering.Unlock()
		wake()
	})
	return l
}

// Ask vets the commands and queues them, until Flush at the latest. Collect calls
// done with what Run would return. If there is nothing to run, Ask calls it itself. The
// commands must not change until then.
func (l *Line) Ask(caller Caller, commands []command.Command, done func([]command.Reply, error)) {
	if len(commands) > 1<<placeBits {
		done(nil, &Error{command.CodeErr, "too many commands in one request"})
		return
	}
	if err := Vet(caller.User, commands...); err != nil || len(commands) == 0 {
		done(nil, err)
		return
	}
	r := &request{commands, make([]command.Reply, len(commands)), len(commands), done, !caller.Uncounted}
	l.mu.Lock()
	defer l.mu.Unlock()
	if caller != l.caller {
		l.submit()
		l.caller = caller
	}
	l.last++
	l.requests.Put(l.last, r)
	for place, cmd := range commands {
		l.unsent = l.unsent.Append(l.last<<placeBits|uint64(place), cmd)
	}
}

// Flush submits what has been asked.
func (l *Line) Flush() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.submit()
}

func (l *Line) submit() {
	if len(l.unsent) == 0 {
		return
	}
	user := l.caller.User
	l.source.Submit(l.unsent, submit.Terms{
		User: user.Name(), Tenant: user.Tenant(), Timeout: cmp.Or(l.caller.Timeout, user.Deadline()), Age: time.Since(l.caller.Arrived),
		Patient: l.caller.Timeout == 0 && user.Patient(), Persistent: l.caller.Persistent,
	})
	if l.unsent = l.unsent[:0]; cap(l.unsent) > keptBytes {
		l.unsent = nil
	}
}

// Collect finishes the requests that have all their replies, and submits
// whatever those ask for in turn.
func (l *Line) Collect() {
	l.delivering.Lock()
	delivered := l.delivered
	l.delivered = nil // the replies point into it
	l.delivering.Unlock()
	if len(delivered) == 0 {
		return
	}

	var room [64]*request
	finished := room[:0]
	l.mu.Lock()
	for tag, reply, rest, ok := delivered.Next(); ok; tag, reply, rest, ok = rest.Next() {
		r := l.requests.Get(tag >> placeBits)
		place := tag & (1<<placeBits - 1)
		if r.replies[place] = reply; usage.IsFailure(r.replies[place].Code()) && r.counted {
			l.Usage.Sheet().For(r.commands[place]).CountFailure()
		}
		if r.due--; r.due == 0 {
			l.requests.Delete(tag >> placeBits)
			finished = append(finished, r)
		}
	}
	l.mu.Unlock()
	for _, r := range finished {
		r.done(r.replies, nil)
	}
	l.Flush()
}

// Close abandons the requests that have not finished. It must be the last call.
func (l *Line) Close() { l.source.Close() }

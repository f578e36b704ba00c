package uplink

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

const (
	eventBytes = 192
	// keptInboxBytes is how much buffer outlives a burst.
	keptInboxBytes = 4 << 20
	// fetchedAhead is how many events before its turn a source is asked for. Among thousands it has left the cache.
	fetchedAhead = 8
)

// event is one input for the router, or for a group's session client. It has a source, a link or a rare thing to do.
type event struct {
	start, end int // of its pack, in the mail's bytes

	// A source has submitted commands at postedAt. isRefused means that the uplink was draining by then.
	source    *source
	isRefused bool
	postedAt  time.Duration
	terms     submit.Terms

	// A link has brought replies, which have queued for so long.
	link   *link
	queued time.Duration

	do func(now time.Duration)
}

// mail is a run of events. Their packs share one buffer.
type mail struct {
	events []event
	bytes  submit.Pack
	madeAt time.Duration
	// oldest is when its first submission came, or zero.
	oldest time.Duration
}

func (m *mail) size() int { return len(m.events)*eventBytes + len(m.bytes) }

// add returns an event for the caller to fill in.
func (m *mail) add(pack submit.Pack) *event {
	start := len(m.bytes)
	m.bytes = append(m.bytes, pack...)
	m.events = append(m.events, event{start: start, end: len(m.bytes)})
	return &m.events[len(m.events)-1]
}

// fetch asks for the memory that an event will need, if there is such an event.
func (m *mail) fetch(i int) {
	if i < len(m.events) && m.events[i].source != nil {
		prefetch.Value(m.events[i].source)
	}
}

func (m *mail) reset(now time.Duration) {
	if m.size() > keptInboxBytes || now-m.madeAt >= timeouts.GiveBack {
		*m = mail{madeAt: now}
	}
	clear(m.events)
	m.events, m.bytes = m.events[:0], m.bytes[:0]
	m.oldest = 0
}

// inbox is where every other goroutine leaves its work for the loop. It has no limit on its size, since replies share it.
// Front ends limit what each user has unanswered, and while the loop is behind, an overloaded user's commands are refused before they get here.
type inbox struct {
	loop Loop
	// hold is the time before which new commands could not leave anyway. While it
	// is not zero, the loop promises to look again.
	hold     atomic.Int64
	refusing atomic.Bool
	// oldest is when the first of the submissions came that the loop has yet to be done with, or zero.
	oldest atomic.Int64

	mu   sync.Mutex
	mail mail
	// ended means that the loop has delivered its last reply.
	ended bool
}

// post has the loop do something in its next turn.
func (in *inbox) post(do func(now time.Duration)) {
	in.leave(do)
	in.loop.Wake()
}

// leave is post for what is not worth a turn of its own. Each HTTP request closes a source, and would wake the loop for that.
func (in *inbox) leave(do func(now time.Duration)) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.ended {
		in.mail.add(nil).do = do
	}
}

func (in *inbox) postReplies(l *link, replies submit.Pack, queued time.Duration) {
	in.mu.Lock()
	if !in.ended {
		ev := in.mail.add(replies)
		ev.link, ev.queued = l, queued
	}
	in.mu.Unlock()
	in.loop.Wake()
}

// submit adds commands, or reports false if the loop has ended.
func (in *inbox) submit(now time.Duration, s *source, commands submit.Pack, terms *submit.Terms) bool {
	in.mu.Lock()
	if in.ended {
		in.mu.Unlock()
		return false
	}
	ev := in.mail.add(commands)
	ev.source, ev.isRefused, ev.postedAt, ev.terms = s, in.refusing.Load(), now, *terms
	if in.mail.oldest == 0 {
		in.mail.oldest = now
		in.oldest.CompareAndSwap(0, int64(now))
	}
	urgent := ev.isRefused || len(in.mail.bytes) >= session.FullPackBytes
	in.mu.Unlock()
	if urgent || now >= time.Duration(in.hold.Load()) {
		in.loop.Wake()
	}
	return true
}

// swap trades the loop's finished mail for all that has gathered.
func (in *inbox) swap(m *mail, now time.Duration) {
	m.reset(now)
	in.mu.Lock()
	defer in.mu.Unlock()
	*m, in.mail = in.mail, *m
}

// endTurn says that the loop is done with the mail that it took.
func (in *inbox) endTurn() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.oldest.Store(int64(in.mail.oldest))
}

// lag is how long the oldest submission has waited for the loop, or zero unless that shows the loop to be behind.
func (in *inbox) lag(now time.Duration) time.Duration {
	oldest := time.Duration(in.oldest.Load())
	if oldest == 0 || now-oldest <= timeouts.LoopBehind {
		return 0
	}
	return now - oldest
}

// refuse takes the lock, so that no submission slips in after it returns.
func (in *inbox) refuse() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.refusing.Store(true)
}

// end takes no more mail, unless there is some left to deal with. It reports which.
func (in *inbox) end() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.ended = len(in.mail.events) == 0
	return in.ended
}

func (in *inbox) empty() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return len(in.mail.events) == 0
}

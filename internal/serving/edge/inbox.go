package edge

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/edge/upstream"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const (
	eventBytes = 128
	// keptInboxBytes is how much buffer outlives a burst.
	keptInboxBytes = 4 << 20
)

var replyDraining = command.AppendError(nil, command.CodeLoading, "shutting down; the command did not run")

type eventKind uint8

const (
	sourceSubmitted eventKind = iota
	sourceClosed
	linkUp
	linkReplied
	linkPulsed
	linkToldSlots
	linkToldVoters
	linkDown
	linkEnded
)

// event is one input for the router, or for a group's session client.
type event struct {
	kind       eventKind
	start, end int // of its pack, in the mail's bytes

	source   *source
	terms    submit.Terms
	postedAt time.Duration

	link   *link
	client *upstream.Client
	pong   upstream.Pong
	voters *frame.VoterList
}

// mail is a run of events. Their packs share one buffer.
type mail struct {
	events []event
	bytes  submit.Pack
	madeAt time.Duration
}

func (m *mail) size() int { return len(m.events)*eventBytes + len(m.bytes) }

// fetch asks for the memory that its events will need.
func (m *mail) fetch() {
	prefetch.Slice(m.bytes)
	for i := range m.events {
		prefetch.Value(m.events[i].source)
	}
}

func (m *mail) reset(now time.Duration) {
	if m.size() > keptInboxBytes || now-m.madeAt >= timeouts.GiveBack {
		*m = mail{madeAt: now}
	}
	clear(m.events)
	m.events, m.bytes = m.events[:0], m.bytes[:0]
}

// inbox is where every other goroutine leaves its work for the loop. It needs no
// limit of its own: front ends limit what each user has unanswered.
type inbox struct {
	loop *poll.Loop
	// hold is the time before which new commands could not leave anyway. While it
	// is not zero, the loop promises to look again.
	hold     atomic.Int64
	refusing atomic.Bool

	mu   sync.Mutex
	mail mail
}

// post adds an event that is not a submission, and wakes the loop.
func (in *inbox) post(ev event, pack submit.Pack) {
	in.mu.Lock()
	in.add(ev, pack)
	in.mu.Unlock()
	in.loop.Wake()
}

// submit adds commands. It returns those that it does not, and their reply.
func (in *inbox) submit(now time.Duration, ev event, commands submit.Pack) (refused submit.Pack, refusal command.Reply) {
	ev.postedAt = now
	in.mu.Lock()
	if in.refusing.Load() {
		refused, refusal = commands, replyDraining
	} else {
		in.add(ev, commands)
	}
	urgent := len(in.mail.bytes) >= session.FullPackBytes
	in.mu.Unlock()
	if urgent || now >= time.Duration(in.hold.Load()) {
		in.loop.Wake()
	}
	return refused, refusal
}

func (in *inbox) add(ev event, pack submit.Pack) {
	ev.start = len(in.mail.bytes)
	in.mail.bytes = append(in.mail.bytes, pack...)
	ev.end = len(in.mail.bytes)
	in.mail.events = append(in.mail.events, ev)
}

// swap trades the loop's finished mail for all that has gathered.
func (in *inbox) swap(m *mail, now time.Duration) {
	m.reset(now)
	in.mu.Lock()
	defer in.mu.Unlock()
	*m, in.mail = in.mail, *m
}

// refuse takes the lock, so that no submission slips in after it returns.
func (in *inbox) refuse() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.refusing.Store(true)
}

func (in *inbox) empty() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return len(in.mail.events) == 0
}

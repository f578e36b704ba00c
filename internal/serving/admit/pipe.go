package admit

import (
	"sync"
	"time"
)

const (
	// DeepPipeline unanswered commands make a connection deep. So do deepBytes,
	// since TCP holds a client back at twice as many.
	DeepPipeline, deepBytes = 500, 32 << 10
	// settling is the span of time in the rule for pipes.
	settling = time.Second
	// Two that have taken turns at sending for longestBurst are rivals. One that is over sooner was only a burst.
	longestBurst = 200 * time.Millisecond
)

// Pipe is the one way to be patient without saying so, for tools such as redis-cli --pipe. A connection
// that grows deep within a second of beginning to send is a pipe, unless another of its user's keeps sending as one.
// It stays one until it has not been deep for a second. Its zero value is ready for use.
//
// A gateway has been sending for longer when a storm makes it deep. And gateways that
// reconnect with all that they have kept do so together.
type Pipe struct {
	// OnlyStores says that it has so far only stored values. No gateway does that, so such pipes are nobody's rivals.
	OnlyStores bool

	state pipeState
	// backlog is what was owed when the input began, and the input.
	backlog Backlog
	// activeAt is when it last sent, and deepAt when it was last deep, or else began.
	activeAt, deepAt time.Duration
	user             string
}

type pipeState byte

const (
	silent pipeState = iota
	beginning
	piping
	conversing
)

// Pipes are those of one process. Its zero value is ready for use, also by several goroutines.
type Pipes struct {
	mu     sync.Mutex
	byUser map[string]latestPipe
}

type latestPipe struct {
	pipe *Pipe
	// No other has sent since some time. If contested, others have taken turns with it from contestedAt until then.
	since, deepAt, contestedAt, crowdedUntil time.Duration
	contested                                bool
}

// Backlog is the commands on a connection that have no reply yet.
type Backlog struct{ Commands, Bytes int }

func (b Backlog) isDeep() bool { return b.Commands >= DeepPipeline || b.Bytes >= deepBytes }

// Begin takes input that began to arrive at some time.
func (p *Pipe) Begin(first time.Duration, owed Backlog) {
	p.backlog = owed
	if p.state == silent || owed.Commands == 0 && first-p.activeAt > settling {
		p.state, p.deepAt = beginning, first
	}
	if first-p.deepAt > settling && !owed.isDeep() {
		p.state = conversing
	}
}

// MayBe reports whether it is worth the caller's while to count what it reads.
func (p *Pipe) MayBe() bool { return p.state != conversing }

// Add takes more of the input.
func (p *Pipe) Add(more Backlog) {
	p.backlog = Backlog{p.backlog.Commands + more.Commands, p.backlog.Bytes + more.Bytes}
}

// Judge comes before input is run, and reports whether the connection is patient.
// So is one that may yet prove a pipe, if more of its input is unread.
func (p *Pipe) Judge(now time.Duration, all *Pipes, user string, unread bool) bool {
	p.activeAt = now
	if p.state != conversing && p.backlog.isDeep() {
		if p.state, p.deepAt, p.user = conversing, now, user; p.OnlyStores || all.claim(now, p) {
			p.state = piping
		}
	}
	return p.state == piping || p.state == beginning && unread
}

// claim reports whether a pipe has no rival of its user's. One that has been alone for a while keeps its place.
func (all *Pipes) claim(now time.Duration, p *Pipe) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byUser == nil {
		all.byUser = map[string]latestPipe{}
	}
	latest := all.byUser[p.user]
	switch another := latest.pipe != nil && now-latest.deepAt < settling; {
	case latest.pipe == p:
	case !another:
		latest.since, latest.contested = now, false
	case now-latest.since >= settling:
		return false
	case !latest.isContested(now):
		latest.since, latest.contested, latest.contestedAt = now, true, now
	case now-latest.contestedAt < longestBurst:
		latest.since = now
	default:
		latest.since, latest.crowdedUntil = now, now+settling
	}
	latest.pipe, latest.deepAt = p, now
	all.byUser[p.user] = latest
	return now >= latest.crowdedUntil
}

func (l *latestPipe) isContested(now time.Duration) bool {
	return l.contested && now-l.since <= longestBurst
}

// Close makes way for the user's next pipe. But those that hang up side by side, with replies still owed, are gateways.
func (p *Pipe) Close(all *Pipes, owed Backlog) {
	if p.state != piping {
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	switch latest := all.byUser[p.user]; {
	case owed.Commands > 0 && latest.isContested(latest.deepAt):
		latest.crowdedUntil = latest.deepAt + settling
		all.byUser[p.user] = latest
	case latest.pipe == p:
		delete(all.byUser, p.user)
	}
}

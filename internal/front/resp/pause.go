package resp

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/command"
	"github.com/tallyhouse/tallyhouse/internal/submit"
	"github.com/tallyhouse/tallyhouse/internal/timeouts"
)

// An id is judged as of its try's arrival. But the kernel dates all that waits in a socket by
// its last byte, and while the process is paused nobody sees the first. So a try that lay there
// before later commands may have come at any time in the pause, and it goes on with that doubt.

// span is a stretch of time, by sinceStart.
type span struct{ from, until time.Duration }

// pauses finds out when the process did not run.
type pauses struct {
	awakeAt atomic.Int64
	latest  atomic.Pointer[span]
}

// leastPause is a gap between two looks that the wait between them does not explain.
const leastPause = 2 * timeouts.Paused

// watch returns at once, and keeps looking until ctx ends.
func (p *pauses) watch(ctx context.Context) {
	p.awakeAt.Store(int64(sinceStart()))
	p.latest.Store(&span{})
	go func() {
		ticker := time.NewTicker(timeouts.Paused)
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				now := sinceStart()
				p.latest.Store(new(p.lastAt(now)))
				p.awakeAt.Store(int64(now))
			case <-ctx.Done():
				return
			}
		}
	}()
}

// lastAt returns the latest pause. That may be one which the watcher has not woken from yet.
func (p *pauses) lastAt(now time.Duration) span {
	awakeAt, latest := time.Duration(p.awakeAt.Load()), *p.latest.Load()
	switch {
	case now-awakeAt <= leastPause:
		return latest
	case latest.until > 0 && awakeAt-latest.until <= leastPause: // too short a break to have read every socket
		return span{latest.from, now}
	}
	return span{awakeAt, now}
}

// notePause takes a read that is dated first. The loop dates every socket with input soon after a pause.
func (a *admission) notePause(pause span, first time.Duration) {
	if a.emptiedAt < pause.until && pause.from < first && first <= pause.until+leastPause {
		a.doubted = span{max(pause.from, a.emptiedAt), first}
	}
}

// endIsDated reports that the date of a read which has emptied the socket is that of its last byte. TLS keeps
// back bytes that may be the dated ones, and a client's close renews the date as a byte would.
func (c *conn) endIsDated() bool {
	return c.server.config.TLS == nil && c.socket.IsStamped()
}

// doubt is how much earlier than their date the commands that are being run may have come.
func (a *admission) doubt() time.Duration {
	if a.arrivedAt <= a.doubted.from || a.arrivedAt > a.doubted.until {
		return 0
	}
	return a.arrivedAt - a.doubted.from
}

// markDoubt is for a command that has just been read. Were it left until the command is sent, one doubt would
// have to cover all that are held back, and would grow for as long as pauses follow each other.
func (c *conn) markDoubt(cmd command.Command) {
	if doubt := c.admission.doubt(); doubt > 0 && cmd.TakesArrival() && !(c.admission.last && c.endIsDated()) {
		cmd.AddDoubt(doubt)
	}
}

// markExcused tells commands how much longer they have been here than their terms say.
func (a *admission) markExcused(commands submit.Pack, arrivedAt time.Duration, terms submit.Terms) {
	excused := a.excused(arrivedAt, terms)
	if excused == 0 {
		return
	}
	for _, cmd, rest, ok := commands.Next(); ok; _, cmd, rest, ok = rest.Next() {
		command.Command(cmd).AddDoubt(excused)
	}
}

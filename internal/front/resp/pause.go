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
	switch {
	case a.emptiedAt >= pause.until || first <= pause.from || first > pause.until+leastPause:
	case a.doubted.until > pause.from: // commands of the read before may still be held back
		a.doubted.until = max(a.doubted.until, first)
	default:
		a.doubted = span{max(pause.from, a.emptiedAt), first}
	}
}

// markDoubt tells commands how much longer they may have been here than their terms say.
func (a *admission) markDoubt(commands submit.Pack, arrivedAt time.Duration, terms submit.Terms) {
	var doubt time.Duration
	if a.doubted.from < arrivedAt && arrivedAt <= a.doubted.until {
		doubt = arrivedAt - a.doubted.from
	}
	if doubt += a.excused(arrivedAt, terms); doubt == 0 {
		return
	}
	for _, cmd, rest, ok := commands.Next(); ok; _, cmd, rest, ok = rest.Next() {
		command.Command(cmd).SetDoubt(doubt)
	}
}

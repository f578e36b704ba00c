package poll

import (
	"iter"
	"sync"
)

// spareCoroutines are kept by a set at most, and no more than it has connections to pay for their stacks. One is enough
// for any number of servers that park as soon as they have run, but an HTTP handler keeps its own until it has its reply.
const spareCoroutines = 512

// A spare that none of idleUses servers in a row has needed is ended, so that a burst leaves nothing behind.
const idleUses = 1 << 14

// coroutine runs one server after another.
type coroutine struct {
	resume func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool
	// conn is nil once its server has returned.
	conn *Conn
}

func (co *coroutine) run(yield func(struct{}) bool) {
	co.yield = yield
	for more := true; more; more = yield(struct{}{}) {
		co.conn.runServer()
		co.conn = nil
	}
}

// coroutines are those that have no server. They are safe for concurrent use.
type coroutines struct {
	mu    sync.Mutex
	spare []*coroutine
	// unneeded is the fewest spares that there have been during the last uses.
	uses, unneeded int
}

func (all *coroutines) take(c *Conn) (co *coroutine) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if last := len(all.spare) - 1; last >= 0 {
		co, all.spare = all.spare[last], all.spare[:last]
	} else {
		co = new(coroutine)
		co.resume, co.stop = iter.Pull(co.run)
	}
	co.conn, all.unneeded = c, min(all.unneeded, len(all.spare))
	return co
}

func (all *coroutines) giveBack(co *coroutine, kept int) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.spare = append(all.spare, co)
	all.keep(kept)
	if all.uses++; all.uses == idleUses {
		all.keep(max(len(all.spare)-all.unneeded, 0))
		all.uses, all.unneeded = 0, len(all.spare)
	}
}

func (all *coroutines) stop() {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.keep(0)
}

func (all *coroutines) keep(most int) {
	for last := len(all.spare) - 1; last >= most; last-- {
		all.spare[last].stop()
		all.spare = all.spare[:last]
	}
}

package poll

import (
	"runtime"
	"sync"
	"time"
)

// writersInARow may pass a waiting reader. A read leads to about one write, so that
// keeps replies from piling up, and busy pipelines cannot starve the quiet.
const writersInARow = 4

// pool runs the connections that the loop has no time for. It has a worker for
// each slice of work that waits, and none when nothing does.
//
// Users take turns of one slice, however many connections each has. Within a user,
// connections with replies to write go before those with requests to read. That
// work has been paid for, and what is left unread costs nothing yet. In a long line a writer does not
// read as well. If each did, and so soon had more to write, all would go round late among the writers.
type pool struct {
	// maxWorkers is zero in a process with one thread. There a worker would keep the loop waiting for
	// milliseconds, and then wait as long itself while the loop rests. So the loop helps instead.
	maxWorkers int
	helped     stint // the loop's latest

	mu sync.Mutex
	// line holds the shares that have connections waiting, and byUser finds them.
	line    fifo[*share]
	byUser  map[string]*share
	spare   *share
	cost    time.Duration // of all that waits
	workers int
}

// share is one user's waiting connections.
type share struct {
	user    string
	writers fifo[*task]
	readers readers
	// written counts the writers since the last reader.
	written int
	// used is the time that its connections have run in this turn.
	used time.Duration
}

func (c *pool) post(t *task, at time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.shareOf(t.user); t.woken.Load() {
		s.writers.push(t)
	} else {
		s.readers.push(t, at)
	}
	if c.cost += t.cost; c.workers < c.maxWorkers && (c.workers == 0 || c.cost > time.Duration(c.workers)*slice) {
		c.workers++
		go c.work()
	}
}

// renew takes connections that have more input, and were queued already.
func (c *pool) renew(tasks []*task, at time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, t := range tasks {
		if line := t.reader.among; line != nil {
			line.renew(t, at)
		}
	}
}

// hasten takes a connection that has replies, and was queued already. In a standing line they could wait for long.
func (c *pool) hasten(t *task) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if line := t.reader.among; line != nil && line.standing() {
		line.remove(t)
		c.byUser[t.user].writers.push(t)
	}
}

func (c *pool) shareOf(user string) *share {
	s := c.byUser[user]
	if s == nil {
		if s, c.spare = c.spare, nil; s == nil {
			s = new(share)
		}
		s.user, s.used, c.byUser[user] = user, 0, s
		c.line.push(s)
	}
	return s
}

// A stint is one run of a connection, for which its user is still to be charged.
type stint struct {
	user string
	took time.Duration
}

func (c *pool) work() {
	var last stint
	for c.runNext(&last) {
		if last.took > light {
			runtime.Gosched() // with few threads, the loop may be waiting for this one
		}
	}
}

// needsHelp reports whether connections wait that no worker will run.
func (c *pool) needsHelp() bool {
	if c.maxWorkers > 0 {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.line) > 0
}

// help has the loop run such connections for a slice.
func (c *pool) help() {
	if !c.needsHelp() {
		return
	}
	for until := now() + slice; c.needsHelp() && now() < until; {
		c.runNext(&c.helped)
	}
	runtime.Gosched() // the loop may not sleep for long, and nothing else runs until it does
}

// runNext runs one connection, and reports whether there was any.
func (c *pool) runNext(last *stint) bool {
	began := now()
	t := c.take(last.user, last.took, began)
	if t == nil {
		return false
	}
	last.user = t.user
	ended, again := t.run(onPool, began, began+slice)
	if last.took = ended - began; again && (t.isAside || t.preferred.Load()) {
		t.system.enqueue(t)
	} else if again {
		c.post(t, ended)
	}
	return true
}

// take charges a user for the worker's last run. It returns nil if the worker is to end.
func (c *pool) take(user string, took, at time.Duration) (t *task) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.line) == 0 {
		c.workers--
		return nil
	}
	if s := c.byUser[user]; s != nil {
		s.used += took
	}
	if s := c.line[0]; s.used >= slice {
		s.used = 0
		c.line.push(c.line.pop())
	}
	s := c.line[0]
	if len(s.writers) > 0 && (s.written < writersInARow || s.readers.len() == 0) {
		t, s.written = s.writers.pop(), s.written+1
		t.writesOnly = len(s.writers)+s.readers.len() > shortLine
	} else {
		t, s.written = s.readers.pop(at), 0
	}
	if len(s.writers)+s.readers.len() == 0 {
		c.spare = c.line.pop()
		delete(c.byUser, s.user)
	}
	c.cost -= t.cost
	return t
}

type fifo[T any] []T

func (f *fifo[T]) push(item T) { *f = append(*f, item) }

func (f *fifo[T]) pop() (item T) {
	item, (*f)[0] = (*f)[0], item
	if len(*f) == 1 {
		*f = (*f)[:0] // or the next push would allocate
	} else {
		*f = (*f)[1:]
	}
	return item
}

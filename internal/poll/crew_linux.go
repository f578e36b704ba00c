package poll

import (
	"runtime"
	"sync"
)

// crew runs the connections that the loop has no time for, oldest first. It has
// a worker for each loopBytes that wait, and none when nothing does.
type crew struct {
	maxWorkers int

	mu      sync.Mutex
	due     []*task
	weight  int
	workers int
}

func (c *crew) post(t *task) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.due, c.weight = append(c.due, t), c.weight+t.weight
	if c.weight > c.workers*loopBytes && c.workers < c.maxWorkers {
		c.workers++
		go c.work()
	}
}

func (c *crew) work() {
	for t := c.take(); t != nil; t = c.take() {
		heavy := t.weight > loopBytes
		if again := t.run(crewBytes, now()); again && (t.isAside || t.preferred.Load()) {
			t.system.enqueue(t)
		} else if again {
			c.post(t)
		}
		if heavy {
			runtime.Gosched() // with few threads, the loop may be waiting for this one
		}
	}
}

// take returns nil if the worker is to end.
func (c *crew) take() *task {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.due) == 0 {
		c.workers--
		return nil
	}
	t := c.due[0]
	c.due[0], c.due, c.weight = nil, c.due[1:], c.weight-t.weight
	return t
}

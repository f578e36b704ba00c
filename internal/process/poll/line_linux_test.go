package poll

import (
	"slices"
	"testing"
	"time"
)

func TestUsersHaveEqualTimeInALine(t *testing.T) {
	c, costs := new(line), map[string]time.Duration{"crowd": slice / 50, "costly": slice, "few": slice / 50}
	for user, connections := range map[string]int{"crowd": 4000, "costly": 100, "few": 2} {
		for range connections {
			c.post(&task{user: user}, 0)
		}
	}
	used, last := map[string]time.Duration{}, ""
	for range 2000 {
		next := c.take(0)
		last = next.user
		used[last] += costs[last]
		c.post(next, 0)
		c.charge(last, costs[last])
	}
	times := []time.Duration{used["crowd"], used["costly"], used["few"]}
	if slices.Max(times)-slices.Min(times) > 2*slice {
		t.Errorf("they ran for %v", used)
	}
}

func TestRepliesGoFirstAndStarveNoRequest(t *testing.T) {
	c, answered := new(line), new(task)
	for range 100 {
		c.post(new(task), 0)
	}
	answered.woken.Store(true)
	c.post(answered, 0)
	order := ""
	for range 10 {
		if c.take(0) == answered {
			order += "w"
			c.post(answered, 0)
		} else {
			order += "r"
		}
	}
	if order != "wwwwrwwwwr" {
		t.Errorf("a busy writer and 100 readers ran in the order %s", order)
	}
}

// If it did, it would soon have more to write, and so all would go round among the writers, in order and late.
func TestInALongLineAWriterWaitsForItsTurnToRead(t *testing.T) {
	for others, wantReads := range map[int]int{shortLine / 2: 1, 2 * shortLine: 0} {
		s, reads, writes := new(set), 0, 0
		c, busy := &s.line, newTask(s, -1)
		busy.conn.OnWake(func() { writes++ })
		busy.isReading, busy.conn.server = true, func() { reads++; busy.conn.server = func() {} }
		busy.woken.Store(true)
		busy.stirred.Store(true)
		c.post(busy, 0)
		for range others {
			c.post(new(task), 0)
		}
		s.runLine(away, 0)
		if queued := busy.reader.among != nil; writes != 1 || reads != wantReads || queued != (reads == 0) {
			t.Errorf("beside %d others it wrote %d times and read %d; waiting to read: %t", others, writes, reads, queued)
		}
	}
}

func TestAReplyDoesNotWaitInAStandingLine(t *testing.T) {
	s := new(set)
	var tasks []*task
	for range 20_000 {
		tasks = append(tasks, newTask(s, -1))
		s.line.post(tasks[len(tasks)-1], 0)
	}
	var now time.Duration
	for ; !s.line.byUser[""].readers.standing(); now += 2 * visit {
		s.line.take(now)
	}
	answered := tasks[len(tasks)/2]
	answered.wake()
	if s.takeDue(); s.line.take(now) != answered {
		t.Error("a reader went first")
	}
}

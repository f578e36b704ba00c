package poll

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
)

// A visit takes this long, however many requests it finds.
const visit = 25 * time.Microsecond

// crowd is connections in front of one worker, on a clock of its own. Their callers give up after
// lateWait, and try twice more on any connection.
type crowd struct {
	line   readers
	random *rand.Rand
	now    time.Duration
	tasks  []*task
	unread map[*task][]*attempt
	// sent holds the attempts that have not been given up, oldest first.
	sent fifo[*attempt]
	due  float64
}

type attempt struct {
	at   time.Duration
	try  int
	read bool
}

func newCrowd(connections int) *crowd {
	c := &crowd{random: rand.New(rand.NewPCG(1, 2)), unread: map[*task][]*attempt{}}
	for range connections {
		c.tasks = append(c.tasks, new(task))
	}
	return c
}

func (c *crowd) send(try int) {
	t, a := c.tasks[c.random.IntN(len(c.tasks))], &attempt{at: c.now, try: try}
	if len(c.unread[t]) == 0 {
		c.line.push(t, c.now)
	}
	c.unread[t] = append(c.unread[t], a)
	c.sent.push(a)
}

// run offers a multiple of the worker's visits as requests. It returns how many attempts were not
// read in time, and the longest wait.
func (c *crowd) run(lasts time.Duration, load float64) (missed int, longest time.Duration) {
	for end := c.now + lasts; c.now < end; c.now += visit {
		for c.due += load; c.due >= 1; c.due-- {
			c.send(1)
		}
		for len(c.sent) > 0 && c.now-c.sent[0].at > lateWait {
			if a := c.sent.pop(); !a.read {
				if missed++; a.try < 3 {
					c.send(a.try + 1)
				}
			}
		}
		if c.line.len() > 0 {
			t := c.line.pop(c.now)
			for _, a := range c.unread[t] {
				a.read, longest = true, max(longest, c.now-a.at)
			}
			c.unread[t] = c.unread[t][:0]
		}
	}
	return missed, longest
}

// In order of arrival a round takes 100 ms, and the usual load with its retries would keep it so.
func TestAStormOfLoneRequestsEndsWithItsCause(t *testing.T) {
	c := newCrowd(4000)
	if _, longest := c.run(time.Second, 2.4); longest > longestWait+100*time.Millisecond {
		t.Errorf("in the storm a connection waited for %v", longest)
	}
	c.run(time.Second, 0.6)
	if missed, _ := c.run(time.Second/2, 0.6); missed > 0 {
		t.Errorf("%d were missed from a second after the storm", missed)
	}
}

func TestAStormEndsThoughTheUsualLoadIsMostOfTheThread(t *testing.T) {
	for _, connections := range []int{2000, 4000} {
		c := newCrowd(connections)
		c.run(time.Second, 2.4)
		c.run(2*time.Second, 0.8)
		if missed, _ := c.run(time.Second, 0.8); missed > 0 {
			t.Errorf("on %d connections, %d were missed from two seconds after the storm", connections, missed)
		}
	}
}

// The visits that keep every wait under longestWait are all late, and their callers retry. On
// so many connections, they leave too few visits for the newest to work the line off.
func TestAStormEndsThoughTheLineIsVeryLong(t *testing.T) {
	for connections, load := range map[int]float64{10_000: 0.95, 40_000: 0.7} {
		knownbug.Expect(t, "Near capacity, a retry storm on thousands of connections can outlast its cause.", func() error {
			c := newCrowd(connections)
			if missed, _ := c.run(time.Second/2, load); missed > 0 {
				t.Fatalf("on %d connections, %d were missed before the storm", connections, missed)
			}
			c.run(time.Second, 2.4)
			c.run(2*time.Second, load)
			if missed, _ := c.run(time.Second, load); missed > 0 {
				return fmt.Errorf("on %d connections, %d were missed from two seconds after the storm", connections, missed)
			}
			return nil
		})
	}
}

// Taking the newest first would leave the others to wait for half a second.
func TestALineKeepsItsOrderThroughAPause(t *testing.T) {
	var line readers
	tasks := newCrowd(4000).tasks
	for _, task := range tasks {
		line.push(task, 0)
	}
	for i, task := range tasks {
		if line.pop(300*time.Millisecond+time.Duration(i)*visit) != task {
			t.Fatalf("visit %d was out of order", i)
		}
	}
}

// Each visit finds several requests, so the worker is always busy and yet everybody is in time.
func TestALineThatIsInTimeGetsBackInOrderAfterAStall(t *testing.T) {
	c := newCrowd(380)
	c.run(time.Second/10, 8)
	c.now += 2 * lateWait
	c.run(time.Second/10, 8)
	if missed, _ := c.run(time.Second/2, 8); missed > 0 {
		t.Errorf("%d were missed", missed)
	}
}

func TestAFewSlowConnectionsKeepTheirOrder(t *testing.T) {
	var line readers
	tasks := newCrowd(shortLine).tasks
	for _, task := range tasks {
		line.push(task, 0)
	}
	for i := range 3 * len(tasks) {
		now := time.Duration(i) * slice
		if line.pop(now) != tasks[i%len(tasks)] {
			t.Fatalf("visit %d was out of order", i)
		}
		line.push(tasks[i%len(tasks)], now)
	}
}

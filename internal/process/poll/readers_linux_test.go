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
	} else {
		c.line.renew(t, c.now)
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

// Visits to all of so many connections within longestWait would leave none for new requests.
func TestAStormEndsThoughTheLineIsVeryLong(t *testing.T) {
	for _, c := range []struct {
		connections int
		load        float64
	}{{4000, 0.98}, {10_000, 0.95}, {20_000, 0.8}, {40_000, 0.7}, {40_000, 0.8}} {
		crowd := newCrowd(c.connections)
		if missed, _ := crowd.run(time.Second/2, c.load); missed > 0 {
			t.Fatalf("%+v: %d were missed before the storm", c, missed)
		}
		crowd.run(time.Second, 2.4)
		crowd.run(2*time.Second, c.load)
		if missed, _ := crowd.run(time.Second, c.load); missed > 0 {
			t.Errorf("%+v: %d were missed from two seconds after the storm", c, missed)
		}
	}
}

// Each sends its next request as soon as it has an answer, so the newest would always be the same few.
func TestCallersThatWaitAreReadWithinHalfASecond(t *testing.T) {
	var line readers
	for _, task := range newCrowd(4000).tasks {
		line.push(task, 0)
	}
	for now := time.Duration(0); now < 3*time.Second; now += visit {
		if waited := now - line.oldest().reader.since; waited > longestWait+100*time.Millisecond {
			t.Fatalf("one has waited for %v", waited)
		}
		line.push(line.pop(now), now)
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

// On so many, few connections get a second request while they wait. Their callers seem to be
// waiting still, and the visits to them within longestWait make new requests late.
func TestAStormEndsOnAsManyConnectionsAsAnEdgeTakes(t *testing.T) {
	knownbug.Expect(t, "K20", `^\d{1,4} were missed`, func() error {
		c := newCrowd(65_536)
		c.run(time.Second/2, 0.8)
		c.run(time.Second, 2.4)
		c.run(2*time.Second, 0.8)
		if missed, _ := c.run(time.Second, 0.8); missed > 0 {
			return fmt.Errorf("%d were missed from two seconds after the storm", missed)
		}
		return nil
	})
}

// Each of the others brings a slice of work. As a server would, this lets the next one in when one has had its turn.
func TestASlowLineLetsNewConnectionsIn(t *testing.T) {
	for _, others := range []int{shortLine / 4, shortLine / 2} {
		var line readers
		for _, task := range newCrowd(others).tasks {
			line.push(task, 0)
		}
		for range 4 {
			line.push(&task{isNew: true}, 0)
		}
		entered, visits := 0, 0
		for now := time.Duration(0); now < time.Second; now += slice {
			next := line.pop(now)
			if visits++; next.isNew {
				entered, next = entered+1, &task{isNew: true}
			}
			line.push(next, now)
		}
		if entered < 400 || entered > visits/3 {
			t.Errorf("beside %d others, %d new connections had a turn in a second of %d", others, entered, visits)
		}
	}
}

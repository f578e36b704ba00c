package load

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/cluster"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

// A call is metered on the attempt's keys: a budget, a bucket and a window, which each begin with 100.
// The limits last for a century, so that time changes none of them.
type call struct{ attempt }

const lapsedAmount = 40

func (c call) command(head string, amount int) []string {
	const limit = "100 3150000000000"
	return talk.Commands(fmt.Sprintf("%s DEBIT $ %d TAKE $x %[2]d %s WINDOW $y %[2]d %s", head, amount, limit), c.key)[0]
}

func (c call) hold(amount int) []string  { return c.command("TH.HOLD $ 86400000", amount) }
func (c call) close(amount int) []string { return c.command("TH.CLOSE $ KEEP 86400000", amount) }

func (c call) begin() bool { return c.a.Do("SET", c.key, "100") == "OK" }

// forget frees the room of a record that is meant to outlast any fault.
func (c call) forget() { c.a.Do("TH.FORGET", c.key) }

// race sends a command to two processes at once, and to others until one answers. It does not
// wait for the slower try, which may then meet the call's later commands.
func (c call) race(command []string) (reply string) {
	replies := make(chan string, 2)
	for range cap(replies) {
		c.clients.Go(func() { replies <- c.cluster.RESP(Pick(cluster.Everybody...)).Within(c.a.Patience).Ask(command...) })
	}
	for range cap(replies) {
		if reply = <-replies; talk.Answered(reply) {
			return reply
		}
	}
	return c.Insist(cluster.Everybody, command...)
}

// expect wants that verdict, and so much left on all three keys. It returns the reply, and whether the call can go on.
func (c call) expect(promise int, command []string, verdict, left int) (reply string, goOn bool) {
	if reply = c.race(command); !talk.Answered(reply) {
		return reply, false
	}
	var got [4]int
	var other int64
	_, err := fmt.Sscanf(reply, "[ %d [ %d %d ] [ %d %d %d %d ] [ %d %d %d %d ] ]",
		&got[0], &other, &got[1], &other, &got[2], &other, &other, &other, &got[3], &other, &other)
	return reply, c.ledger.Of(promise).Expect(err == nil && got == [4]int{verdict, left, left, left},
		"%v got %s, and not the verdict %d with %d left", command, reply, verdict, left)
}

// expectClosedOnce closes the call, and sends more of its commands afterwards.
func (c call) expectClosedOnce(found int) {
	cost := 1 + rand.N(99)
	first, goOn := c.expect(117, c.close(cost), found, 100-cost)
	if !goOn {
		return
	}
	if late := c.race(c.hold(1)); talk.Answered(late) {
		c.ledger.Of(116).Expect(late == "-ERR", "a hold under the name %s, which was closed, got %s", c.key, late)
	}
	if again := c.race(c.close(cost)); talk.Answered(again) {
		c.ledger.Of(117).Expect(again == first, "the close of %s got %s, and its repeat %s", c.key, first, again)
	}
	c.expect(117, c.command("TH.ALL", 0), 1, 100-cost)
}

// meteredCall opens a hold, raises it, is refused a raise, repeats the first amount, and closes it.
func meteredCall(at attempt) {
	c := call{attempt: at}
	defer c.forget()
	goOn := c.begin()
	for _, step := range []struct{ amount, verdict, left int }{{40, 1, 60}, {70, 1, 30}, {101, 0, 30}, {40, 1, 30}} {
		if goOn {
			_, goOn = c.expect(116, c.hold(step.amount), step.verdict, step.left)
		}
	}
	if goOn {
		c.expectClosedOnce(1)
	}
}

// lapsedCall closes a hold once its budget is seen to have come back. It has one try, since a second could open it again.
func lapsedCall(at attempt) {
	c := call{attempt: at}
	defer c.forget()
	if !c.begin() || !talk.Answered(c.a.Do(c.command("TH.HOLD $ 50", lapsedAmount)...)) {
		return
	}
	if time.Sleep(100 * time.Millisecond); c.b.Do("GET", c.key) == "100" {
		c.expectClosedOnce(0)
	}
}

package load

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/cluster"
)

var (
	pageHead  = regexp.MustCompile(`^\S+ cursor (\S+) dropped (\d) more (\d) `)
	eventKind = regexp.MustCompile(` kind (\w+) `)
)

// consumer follows the events of an attempt's keys, through another process each time.
type consumer struct {
	attempt
	cursor  string
	kinds   []string
	dropped bool
}

// read reports whether it has reached the end.
func (c *consumer) read() (atEnd bool) {
	reply := c.cluster.RESP(Pick(cluster.Everybody...)).Within(c.a.Patience).Ask("TH.EVENTS", c.cursor, "PREFIX", c.key, "COUNT", Pick("1", "9"))
	head := pageHead.FindStringSubmatch(reply)
	if head == nil {
		return false
	}
	for _, match := range eventKind.FindAllStringSubmatch(reply, -1) {
		c.kinds = append(c.kinds, match[1])
	}
	c.cursor, c.dropped = head[1], c.dropped || head[2] == "1"
	return head[3] == "0"
}

// followEvents causes one event of each kind that needs no plan. A read from the start must have them all at once, and a follower each once.
func followEvents(at attempt) {
	const want = "exhausted lapsed limited refused"
	follower, latecomer := consumer{attempt: at, cursor: "now"}, consumer{attempt: at, cursor: "0"}
	if !follower.read() {
		return
	}
	if _, clean := at.on(at.a, "SET $ 5|TH.DEBIT $ 6|TH.RESERVE $ h 2 20|TH.SLIDE $x 2 1 1000|SET $y 1|TH.ADD $y -1"); !clean {
		return
	}
	if time.Sleep(100 * time.Millisecond); at.b.Do("GET", at.key) != "5" {
		return
	}
	for range 40 {
		if latecomer.read() {
			latecomer.expect(want)
			break
		}
	}
	for tries := 0; tries < 40 && len(follower.kinds) < len(strings.Fields(want)); tries++ {
		follower.read()
		time.Sleep(50 * time.Millisecond)
	}
	if follower.read(); len(follower.kinds) >= len(strings.Fields(want)) || follower.cursor == latecomer.cursor && len(latecomer.kinds) == len(strings.Fields(want)) {
		follower.expect(want)
	}
}

func (c *consumer) expect(want string) {
	slices.Sort(c.kinds)
	if c.dropped {
		c.ledger.Count("reads of events that were told of a loss", 1)
		want = strings.Join(slices.Compact(slices.Clone(c.kinds)), " ")
	}
	c.ledger.Of(161).Expect(strings.Join(c.kinds, " ") == want, "up to %s the events of %s are %v, and not %s", c.cursor, c.key, c.kinds, want)
}

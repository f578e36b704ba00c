package load

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

// A limit is a row of the table in docs/reference/limits.md.
type limit struct {
	what    string
	most    int
	command func(key string, n int) []string // on a budget of 100, which the command changes if it can
}

// In milliseconds. The store gives every year of its century a leap day.
const (
	day     = 24 * 3600 * 1000
	week    = 7 * day
	century = 100 * 366 * day
)

func padded(text string, n int) string { return text + strings.Repeat("-", n-len(text)) }

var limits = []limit{
	{"a key's bytes", 512, func(key string, n int) []string { return []string{"DEL", key, padded(key, n)} }},
	{"a hold's name", 512, func(key string, n int) []string { return []string{"TH.RESERVE", key, padded("h", n), "1", "100"} }},
	{"an id's bytes", 512, func(key string, n int) []string { return []string{"TH.ONCE", padded(key, n), "100", "INCR", key} }},
	{"a string's bytes", 48 << 10, func(key string, n int) []string { return []string{"SET", key, padded("", n), "PX", "100"} }},
	{"a hold's life", week, func(key string, n int) []string { return []string{"TH.RESERVE", key, "h", "1", fmt.Sprint(n)} }},
	{"an id's life", week, func(key string, n int) []string { return []string{"TH.ONCE", key, fmt.Sprint(n), "INCR", key} }},
	{"a period", century, func(key string, n int) []string {
		return []string{"TH.ALL", "DEBIT", key, "1", "WINDOW", key + "x", "1", "1", fmt.Sprint(n)}
	}},
	{"the checks of TH.ALL", 64, func(key string, n int) []string {
		return append([]string{"TH.ALL"}, slices.Repeat([]string{"DEBIT", key, "1"}, n)...)
	}},
	{"the keys of a command", 1024, func(key string, n int) []string {
		command := []string{"DEL", key}
		for i := range n - 1 {
			command = append(command, fmt.Sprint(key, "-", i))
		}
		return command
	}},
}

// atAndBeyondALimit wants one more than a limit to get ERR and change nothing, and the limit itself to be taken.
func atAndBeyondALimit(at attempt) {
	if at.a.Do("SET", at.key, "100") != "OK" {
		return
	}
	l := Pick(limits...)
	beyond := at.a.Do(l.command(at.key, l.most+1)...)
	if left := at.a.Do("GET", at.key); talk.Answered(beyond) && talk.Answered(left) {
		at.ledger.Of(14, 55).Expect(beyond == "-ERR" && left == "100", "with %s at %d, the reply is %s, and 100 has become %s", l.what, l.most+1, beyond, left)
	}
	if reply := at.a.Do(l.command(at.key, l.most)...); talk.Answered(reply) {
		at.ledger.Of(55).Expect(!talk.IsError(reply), "with %s at %d, the reply is %s", l.what, l.most, at.a.Text)
	}
	// The error may be lost, since the store closes a connection from which it has not read everything.
	if reply := at.b.Do("ECHO", padded("", 256<<10)); talk.Answered(reply) {
		at.ledger.Of(55).Expect(reply == "-ERR" && !talk.Answered(at.b.Do("PING")), "a command of over 256 KiB got %s, or its connection stayed open", reply)
	}
}

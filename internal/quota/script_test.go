package quota

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
)

// TestScripts tells the commands' meaning as stories. Each line of a "run" is
// a command; "at MS" sets the stamp, "barrier MS" moves the agreed clock, and
// "BIRTH_MS#NUMBER/ACKED" before a command puts it in a session.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			s := script{Machine: NewMachine(Config{Chunks: 1}), stamp: epoch}
			for line := range strings.Lines(d.Input) {
				s.run(strings.TrimSpace(line))
			}
			return s.out.String()
		})
	})
}

type script struct {
	*Machine
	stamp Time
	out   strings.Builder
}

func (s *script) run(line string) {
	switch word, rest, _ := strings.Cut(line, " "); word {
	case "at":
		s.stamp = at(number(rest))
	case "barrier":
		s.Barrier(at(number(rest)))
		sweepAll(s.Machine)
	case "keys":
		fmt.Fprintf(&s.out, "keys: %d\n", s.Keys())
	default:
		c := parse(line)
		if err := c.Validate(); err != nil {
			fmt.Fprintf(&s.out, "%s: invalid: %v\n", line, err)
		} else {
			fmt.Fprintf(&s.out, "%s: %v\n", line, apply(s.Machine, c, s.stamp))
		}
	}
}

func number(word string) int64 {
	n, err := strconv.ParseInt(word, 10, 64)
	if err != nil {
		panic(err)
	}
	return n
}

// parse reads the scripts' notation. An op's numbers come in the order of Op's fields.
func parse(line string) Command {
	word, rest, _ := strings.Cut(line, " ")
	var birth int64
	var n, acked uint64
	if _, err := fmt.Sscanf(word, "%d#%d/%d", &birth, &n, &acked); err == nil {
		return AppendNumbered(nil, parse(rest), NewSessionID(at(birth), 0), n, acked)
	}
	switch word {
	case "strict":
		return parse(rest).Strict()
	case "once":
		words := strings.SplitN(rest, " ", 3)
		return onceOf(words[0], number(words[1]), parse(words[2]))
	case "all":
		return parseGroup(KindAll, "", strings.Split(rest, ", "))
	case "multi":
		return parseGroup(KindMulti, "", strings.Split(rest, "; "))
	case "mset":
		return parseGroup(KindMSet, "set ", strings.Split(rest, ", "))
	case "mget", "mdel", "mexists":
		kind := map[string]Kind{"mget": KindMGet, "mdel": KindMDel, "mexists": KindMExists}[word]
		return parseGroup(kind, word[1:]+" ", strings.Fields(rest))
	}
	return parseOp(word, strings.Fields(rest)).Append(nil)
}

func parseGroup(kind Kind, prefix string, lines []string) Command {
	var parts []Command
	for _, line := range lines {
		parts = append(parts, parse(prefix+line))
	}
	return groupOf(kind, parts...)
}

var flagNames = map[string]Flags{
	"force": FlagForce, "refund": FlagRefund, "nx": FlagNX, "xx": FlagXX, "get": FlagGet,
	"keepttl": FlagKeepTTL, "gt": FlagGT, "lt": FlagLT, "at": FlagAt,
}

func parseOp(name string, words []string) Op {
	op := Op{Kind: KindAdd, Key: []byte(words[0])}
	for op.Kind.IsOp() && op.Kind.String() != name && !strings.HasSuffix(op.Kind.String(), "."+name) {
		op.Kind++
	}
	has := shapes[op.Kind].fields
	if words = words[1:]; has&hasHold != 0 {
		op.Hold, words = []byte(words[0]), words[1:]
	}
	numbers := []*int64{&op.N, &op.TTLMs}
	if has&hasRate != 0 {
		numbers = []*int64{&op.N, &op.Limit, &op.PeriodMs, &op.Burst}
	} else if has&hasN == 0 {
		numbers = numbers[1:]
	}
	for _, word := range words {
		if flag, ok := flagNames[word]; ok {
			op.Flags |= flag
		} else {
			*numbers[0], numbers = number(word), numbers[1:]
		}
	}
	return op
}

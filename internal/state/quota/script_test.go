package quota

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
)

// TestScripts tells the commands' meaning as stories. Each line of a "run" is
// a command; "at MS" sets the stamp, "barrier MS" moves the agreed clock, "format N"
// puts that in force, "reload" goes on from a saved state, and
// "BIRTH_MS#NUMBER/ACKED" before a command puts it in a session.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			s := script{Machine: NewMachine(capacity.Config{Chunks: 1}), t: t, stamp: epoch}
			for line := range strings.Lines(d.Input) {
				s.run(strings.TrimSpace(line))
			}
			return s.out.String()
		})
	})
}

type script struct {
	*Machine
	t     *testing.T
	stamp command.Time
	out   strings.Builder
}

func (s *script) run(line string) {
	switch word, rest, _ := strings.Cut(line, " "); word {
	case "at":
		s.stamp = at(number(rest))
	case "barrier":
		s.Barrier(at(number(rest)))
		sweepAll(s.Machine)
	case "format":
		s.SetFormat(format.Number(number(rest)))
	case "reload":
		s.Machine = restore(s.t, s.store.Config, snapshot(s.Machine))
	case "books":
		_, items := s.Browser.List(command.Listing{Of: command.Books, Prefix: []byte(rest), Count: 100}, s.stamp)
		for _, item := range items {
			fmt.Fprintf(&s.out, "books: %v\n", command.Reply(item))
		}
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
func parse(line string) command.Command {
	word, rest, _ := strings.Cut(line, " ")
	var birth int64
	var n, acked uint64
	if _, err := fmt.Sscanf(word, "%d#%d/%d", &birth, &n, &acked); err == nil {
		return command.AppendNumbered(nil, parse(rest), command.NewSessionID(at(birth), 0), n, acked)
	}
	switch word {
	case "strict":
		return parse(rest).Strict()
	case "once":
		words := strings.SplitN(rest, " ", 3)
		return onceOf(words[0], number(words[1]), parse(words[2]))
	case "hold", "close":
		words := strings.SplitN(rest, " ", 3)
		var checks []command.Command
		for check := range strings.SplitSeq(words[2], ", ") {
			checks = append(checks, parse(check))
		}
		return jointOf(map[string]command.Kind{"hold": command.KindHold, "close": command.KindClose}[word], words[0], number(words[1]), checks...)
	case "spend":
		return parseSpend(rest).Append(nil)
	case "plan":
		return parsePlan(rest).Append(nil)
	case "all":
		return parseGroup(command.KindAll, "", strings.Split(rest, ", "))
	case "multi":
		return parseGroup(command.KindMulti, "", strings.Split(rest, "; "))
	case "mset":
		return parseGroup(command.KindMSet, "set ", strings.Split(rest, ", "))
	case "mget", "mdel", "mexists":
		kind := map[string]command.Kind{"mget": command.KindMGet, "mdel": command.KindMDel, "mexists": command.KindMExists}[word]
		return parseGroup(kind, word[1:]+" ", strings.Fields(rest))
	}
	return parseOp(word, strings.Fields(rest)).Append(nil)
}

func parseGroup(kind command.Kind, prefix string, lines []string) command.Command {
	var parts []command.Command
	for _, line := range lines {
		parts = append(parts, parse(prefix+line))
	}
	return groupOf(kind, parts...)
}

var flagNames = map[string]command.Flags{
	"force": command.FlagForce, "refund": command.FlagRefund, "nx": command.FlagNX, "xx": command.FlagXX, "get": command.FlagGet,
	"keepttl": command.FlagKeepTTL, "gt": command.FlagGT, "lt": command.FlagLT, "at": command.FlagAt, "books": command.FlagBooks,
}

func parseOp(name string, words []string) command.Op {
	op := command.Op{Kind: command.KindAdd, Key: []byte(words[0])}
	for op.Kind.IsOp() && op.Kind.String() != name && !strings.HasSuffix(op.Kind.String(), "."+name) {
		op.Kind++
	}
	has := op.Kind.Fields()
	if words = words[1:]; has&command.HasHold != 0 {
		op.Hold, words = []byte(words[0]), words[1:]
	}
	numbers := []*int64{&op.N, &op.TTLMs}
	if has&command.HasRate != 0 {
		numbers = []*int64{&op.N, &op.Limit, &op.PeriodMs, &op.Burst}
	} else if has&command.HasN == 0 {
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

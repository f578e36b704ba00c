package quota

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
)

const dayMs = 86_400_000

func takeOf(n, perDay int64) command.Command {
	return command.Op{Kind: command.KindTake, Key: []byte("k"), N: n, Limit: perDay, PeriodMs: dayMs, Burst: 10}.Append(nil)
}

func windowOf(n, limit, periodMs int64) command.Command {
	return command.Op{Kind: command.KindWindow, Key: []byte("k"), N: n, Limit: limit, PeriodMs: periodMs}.Append(nil)
}

func TestACountCarriesOverToANewRate(t *testing.T) {
	type step struct {
		ms      int64
		command command.Command
		want    string
	}
	for name, steps := range map[string][]step{
		"raised":                 {{0, takeOf(5, 10), "[1 5 "}, {0, takeOf(1, 1000), "[1 4 0 518400]"}},
		"lowered":                {{0, takeOf(5, 1000), "[1 5 "}, {0, takeOf(5, 10), "[1 0 0 86400000]"}, {900_000, takeOf(1, 10), "[0 0 "}},
		"raised when empty":      {{0, takeOf(10, 10), "[1 0 "}, {0, takeOf(1, 1000), "[0 0 86400 864000]"}, {86_400, takeOf(1, 1000), "[1 0 "}},
		"only looked at":         {{0, takeOf(5, 10), "[1 5 "}, {0, takeOf(0, 1000), "[1 5 0 432000]"}, {900_000, takeOf(0, 10), "[1 5 "}},
		"a shorter window":       {{0, windowOf(50, 1000, dayMs), "[1 "}, {0, windowOf(1, 10, 1000), "[0 0 1000 1000]"}, {1000, windowOf(1, 10, 1000), "[1 9 "}},
		"the same, among checks": {{0, windowOf(50, 1000, dayMs), "[1 "}, {0, groupOf(command.KindAll, windowOf(1, 10, 1000)), "[0 "}, {1000, windowOf(1, 10, 1000), "[1 9 "}},
	} {
		m := NewMachine(capacity.Config{Chunks: 1})
		for i, s := range steps {
			if got := apply(m, s.command, at(s.ms)).String(); !strings.HasPrefix(got, s.want) {
				t.Errorf("%s, step %d: got %s, want %s", name, i, got, s.want)
			}
			m = restore(t, capacity.Config{Chunks: 1}, snapshot(m))
		}
	}
}

func TestChecksOnOneKeyMustAgreeOnItsRate(t *testing.T) {
	for _, c := range []struct {
		first, second command.Command
		refused       bool
	}{
		{windowOf(1, 20, dayMs), windowOf(1, 10, 1000), true},
		{takeOf(1, 10), takeOf(1, 1000), true},
		{windowOf(1, 20, 1000), windowOf(1, 10, 1000), false},
		{takeOf(1, 10), takeOf(2, 10), false},
	} {
		m, all := NewMachine(capacity.Config{Chunks: 1}), groupOf(command.KindAll, c.first, c.second)
		reply := apply(m, all, epoch)
		if charged := apply(m, parse("exists k"), epoch).String() == "1"; (reply.Code() == command.CodeErr) != c.refused || charged == c.refused {
			t.Errorf("%v got %v; it charged: %v", all, reply, charged)
		}
	}
}

func TestALoweredRateLocksNobodyOut(t *testing.T) {
	take := func(n, perDay int64, flags command.Flags) command.Command {
		return command.Op{Kind: command.KindTake, Flags: flags, Key: []byte("k"), N: n, Limit: perDay, PeriodMs: dayMs}.Append(nil)
	}
	const high, low, tokenMs = 1000, 10, dayMs / 1000
	type step struct {
		ms      int64
		command command.Command
		want    string
	}
	// 490 tokens come back at the old rate, and then one at the new.
	refused := step{0, take(1, low, 0), fmt.Sprintf("[0 0 %d ", 490*tokenMs+dayMs/low)}
	for name, steps := range map[string][]step{
		"coming back when told":  {refused, {490*tokenMs + dayMs/low, take(1, low, 0), "[1 "}},
		"asking in between":      {refused, {490 * tokenMs, take(1, low, 0), "[0 0 8640000 "}, {490*tokenMs + dayMs/low, take(1, low, 0), "[1 0 "}},
		"both rates in use":      {refused, {0, take(1, high, 0), "[1 499 "}},
		"charged though refused": {{0, take(7, low, command.FlagForce), "[0 0 "}, {0, take(1, high, 0), "[1 492 "}},
		"refunded in part":       {{0, take(7, low, command.FlagRefund), "[1 0 "}, {0, take(1, high, 0), "[1 506 "}},
		"refunded in full":       {{0, take(600, low, command.FlagRefund), "[1 10 0 0]"}, {0, parse("exists k"), "0"}},
	} {
		m := NewMachine(capacity.Config{Chunks: 1})
		apply(m, take(500, high, 0), at(0))
		for i, s := range steps {
			if got := apply(m, s.command, at(s.ms)).String(); !strings.HasPrefix(got, s.want) {
				t.Errorf("%s, step %d: got %s, want %s", name, i, got, s.want)
			}
			m = restore(t, capacity.Config{Chunks: 1}, snapshot(m))
		}
	}
}

func TestChecksThatFailAdoptNoPeriod(t *testing.T) {
	m := NewMachine(capacity.Config{Chunks: 1})
	apply(m, windowOf(20, 20, dayMs), at(0))
	for range 2 {
		apply(m, parse("th.add huge 9223372036854775807"), at(0))
	}
	if reply := apply(m, groupOf(command.KindAll, windowOf(1, 10, 1000), parse("th.debit huge 1")), at(0)); reply.Code() != command.CodeErr {
		t.Fatalf("an overflow got %v", reply)
	}
	if got := apply(m, windowOf(1, 20, dayMs), at(2000)).String(); !strings.HasPrefix(got, "[0 ") {
		t.Errorf("a window that was used up gave %s", got)
	}
}

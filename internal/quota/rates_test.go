package quota

import (
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/command"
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
		m := NewMachine(Config{Chunks: 1})
		for i, s := range steps {
			if got := apply(m, s.command, at(s.ms)).String(); !strings.HasPrefix(got, s.want) {
				t.Errorf("%s, step %d: got %s, want %s", name, i, got, s.want)
			}
			m = restore(t, Config{Chunks: 1}, snapshot(m))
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
		m, all := NewMachine(Config{Chunks: 1}), groupOf(command.KindAll, c.first, c.second)
		reply := apply(m, all, epoch)
		if charged := apply(m, parse("exists k"), epoch).String() == "1"; (reply.Code() == command.CodeErr) != c.refused || charged == c.refused {
			t.Errorf("%v got %v; it charged: %v", all, reply, charged)
		}
	}
}

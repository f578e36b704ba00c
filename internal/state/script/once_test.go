package script

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// onceStore runs lines of Redis's commands on the keys k and id.
type onceStore struct {
	t     *testing.T
	m     *quota.Machine
	local Local
}

func newOnceStore(t *testing.T, f format.Number) *onceStore {
	s := &onceStore{t: t, m: quota.NewMachine(quota.Config{Chunks: 1})}
	s.m.SetFormat(f)
	return s
}

func (s *onceStore) run(cmd command.Command) command.Reply { return s.local.Run(s.m, cmd, epoch) }

func (s *onceStore) plain(line string) command.Command {
	args := bytes.Fields([]byte(line))
	cmd, err := new(syntax.Translator).Translate(syntax.Lookup(args[0]), args[1:], nil)
	if err != nil {
		s.t.Fatal(line, err)
	}
	return cmd
}

// scripted makes one script of the lines, which answers as the last does.
func scripted(lines ...string) command.Command {
	source := "local reply"
	for _, line := range lines {
		source += " reply = redis.pcall('" + strings.Join(strings.Fields(line), "','") + "')"
	}
	return new(Builder).Eval([]byte(source+" return reply"), [][]byte{[]byte("k"), []byte("id")}, nil, false)
}

func TestOnceWrapsTheSameAloneInATransactionAndInAScript(t *testing.T) {
	setups := []string{"PING", "SET k 5", "SET k abc", "SET k " + strings.Repeat("x", 40), "SET k " + strings.Repeat("x", 41), "HSET k f v"}
	for _, setup := range setups {
		for _, inner := range []string{"GET k", "MGET k k", "GETDEL k", "SET k 1 GET", "PEXPIRE k 5000", "PERSIST k", "INCR k", "DEL k"} {
			line := "TH.ONCE id 60000 " + inner
			outcome := func(wrap func(s *onceStore) command.Reply) string {
				s := newOnceStore(t, format.Eight)
				s.run(scripted(setup))
				first, left := wrap(s).String(), s.run(scripted("STRLEN k")).String()
				s.run(scripted("SET k 77"))
				return strings.Join([]string{first, left, s.run(s.plain(line)).String()}, "; ")
			}
			alone := outcome(func(s *onceStore) command.Reply { return s.run(s.plain(line)) })
			inScript := outcome(func(s *onceStore) command.Reply { return s.run(scripted(line)) })
			besideScript := outcome(func(s *onceStore) command.Reply {
				return slices.Collect(s.run(slices.Concat(command.AppendGroup(nil, command.KindMulti, 2), s.plain(line), scripted("PING"))).Elements())[0]
			})
			if inScript != alone || besideScript != alone {
				t.Errorf("after %s, %s gives\n%s alone,\n%s in a script, and\n%s in a transaction", setup, line, alone, inScript, besideScript)
			}
		}
	}
}

func TestAnIDRemembersAValueThatItsScriptLaterReplaced(t *testing.T) {
	s := newOnceStore(t, format.Eight)
	s.run(scripted("SET k first", "SET k shown", "TH.ONCE id 60000 GET k", "SET k later", "SET k last"))
	if repeat, value := s.run(s.plain("TH.ONCE id 60000 GET k")).String(), s.run(s.plain("GET k")).String(); repeat != `"shown"` || value != `"last"` {
		t.Errorf("the repeat gives %s, and the key has %s", repeat, value)
	}
}

func TestAScriptsOnceShowsAString(t *testing.T) {
	s := newOnceStore(t, format.Supported.Newest)
	once := scripted("SET k abc", "TH.ONCE id 60000 GET k")
	if reply := s.run(once).String(); reply != `"abc"` {
		t.Errorf("it gives %s", reply)
	}
}

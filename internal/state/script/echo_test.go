package script

import (
	"bytes"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
)

func storeForLongStrings(t *testing.T) *onceStore {
	m := quota.NewMachine(quota.Config{Chunks: 1, OffHeap: true, MaxMemoryBytes: 64 << 20})
	t.Cleanup(func() { m.Close() })
	return &onceStore{t: t, m: m}
}

// An edge numbers its commands, and their commits carry the reply.
func TestANumberedCommandReturnsAndReplacesTheLongestString(t *testing.T) {
	old, next := strings.Repeat("x", 48<<10), strings.Repeat("y", 48<<10)
	for line, left := range map[string]string{"getex k ex 100": old, "getex k persist": old, "set k " + next + " get": next, "getset k " + next: next} {
		s := storeForLongStrings(t)
		s.run(onValues("set k " + old + " ex 5"))
		numbered := command.AppendNumbered(nil, onValues(line), command.NewSessionID(epoch, 1), 1, 0)
		commit, before := s.local.Commit(s.m, numbered, epoch), s.m.ChangedBytes()
		for _, got := range []command.Reply{apply(s.m, commit, epoch), apply(s.m, commit, epoch), s.run(numbered)} {
			if !bytes.Equal(got, command.AppendBulk(nil, []byte(old))) {
				t.Errorf("%.20s, or a copy, gets %.80v", line, got)
			}
		}
		if added, most := s.m.ChangedBytes()-before, price.MaxChangeBytes(commit.Decoded()); added > int64(most) {
			t.Errorf("%.20s makes %d bytes of changes, and claims %d", line, added, most)
		}
		if got := s.run(s.plain("GET k")); !bytes.Equal(got, command.AppendBulk(nil, []byte(left))) {
			t.Errorf("%.20s leaves %.80v", line, got)
		}
	}
}

func TestOnlyTheOldValueIsEchoed(t *testing.T) {
	s := storeForLongStrings(t)
	s.run(onValues("set k " + strings.Repeat("x", 40_000)))
	changed := scripted("APPEND k y", "GET k")
	if got := s.run(command.AppendNumbered(nil, changed, command.NewSessionID(epoch, 1), 1, 0)); !strings.Contains(got.String(), "may take at most") {
		t.Errorf("a script that writes and returns 40,000 other bytes gets %.80v", got)
	}
}

package session

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A Go client has a copy at each of two edges. One edge is told OOM while in doubt, and withdraws the number.
func atTwoEdges(t *testing.T) (s *script, tag uint64, copies [2]wired) {
	s = newScriptIn(t, format.Supported.Newest, Config{Replicas: 2})
	tag = s.submit(add("k"))
	return s, tag, [2]wired{s.takeOne(), s.waitForOne()}
}

func TestACommandThatAnEdgeHasWithdrawnGetsThatEdgesVerdict(t *testing.T) {
	full := failure(command.CodeOOM)
	for _, replies := range [][2]command.Reply{{full, command.Withdrawn}, {command.Withdrawn, full}} {
		for first := range 2 {
			s, tag, copies := atTwoEdges(t)
			s.reply(copies[first], replies[0])
			s.reply(copies[1-first], replies[1])
			s.wantAnswer(tag, command.CodeOOM)
		}
	}
}

func TestAWithdrawnCommandIsRefusedThoughItsEdgeStaysSilent(t *testing.T) {
	s, tag, copies := atTwoEdges(t)
	s.reply(copies[1], command.Withdrawn)
	s.reply(s.waitForOne(), command.Withdrawn)
	s.wantAnswer(tag, command.CodeTryAgain)
}

package session

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// refusedInDoubt has one copy of a write lost with its connection, and the next refused.
func refusedInDoubt(t *testing.T, f format.Number, cmd command.Command) (s *script, tag uint64, lost wired) {
	s = newScriptIn(t, f, Config{Replicas: 3})
	tag = s.submit(cmd)
	lost = s.takeOne()
	s.LinkDown(s.now, lost.replica)
	s.flush()
	s.reply(s.takeOne(), failure(command.CodeOOM))
	return s, tag, lost
}

func TestARefusalInDoubtIsSettledInOneRoundTrip(t *testing.T) {
	ofAGoClient := command.AppendNumbered(nil, add("k"), command.NewSessionID(1, 1), 7, 3)
	for _, cmd := range []command.Command{add("k"), ofAGoClient} {
		for code, settled := range map[command.Code]command.Reply{command.CodeOOM: command.Withdrawn, 0: ok} {
			s, tag, lost := refusedInDoubt(t, format.Eight, cmd)
			s.reply(s.takeOne(), failure(command.CodeLoading))
			s.wantNoAnswer(tag)
			w := s.takeOne()
			if n := w.numbering(); !w.command.IsWithdrawal() || n.Session != lost.numbering().Session || n.Number != lost.numbering().Number {
				t.Fatalf("%v was followed by %v", lost.command, w.command)
			}
			s.reply(w, settled)
			s.wantAnswer(tag, code)
		}
	}
}

package session

import (
	"bytes"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestAScriptWaitsOutAnOverloadForASixteenthOfItsNamedDeadline(t *testing.T) {
	for timeout, least := range map[time.Duration]time.Duration{0: 0, time.Minute: time.Minute / 16} {
		s := newScript(t, Config{Replicas: 3})
		call := command.Call{Program: []byte("script")}.Append(nil, [][]byte{[]byte("k")})
		began := s.now
		s.Submit(s.now, &s.source, submit.Pack(nil).Append(1, call), submit.Terms{Timeout: timeout})
		for ; s.answers[1] == nil && s.now < began+time.Minute; s.wait(ms) {
			for _, w := range s.take() {
				s.reply(w, command.RunnerOverloaded)
			}
		}
		waited := s.now - began
		if !bytes.Equal(s.answers[1], command.RunnerOverloaded) || waited < least || waited > least+time.Second {
			t.Errorf("with a deadline of %v it gets %q after %v", timeout, s.answers[1], waited)
		}
	}
}

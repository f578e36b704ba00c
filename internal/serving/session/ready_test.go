package session

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// refuseFor sends the command again and again, and has every copy refused.
func (s *script) refuseFor(d time.Duration, cmd command.Command, code command.Code) {
	for end := s.now + d; s.now < end; s.wait(100 * ms) {
		s.refuseAll(s.submit(cmd), code)
	}
}

func (s *script) wantNotReady(want health.Reason) {
	s.Helper()
	if got := s.NotReady(s.now); got != want {
		s.Errorf("at %v the reason is %q, want %q", s.now, got, want)
	}
}

func TestAClientWhoseWritesAllFailSaysWhy(t *testing.T) {
	for code, want := range map[command.Code]health.Reason{
		command.CodeTryAgain: health.WritesFailing, command.CodeUnknown: health.WritesFailing, command.CodeSessionExpired: health.SessionsRefused,
	} {
		s := newScript(t, Config{Replicas: 3, Deadline: time.Second})
		s.refuseFor(timeouts.Unready/2, add("k"), code)
		s.wantNotReady(health.None)
		s.refuseFor(timeouts.Unready, add("k"), code)
		s.wantNotReady(want)

		s.submit(get("k"))
		s.reply(s.waitForOne(), ok)
		s.wantNotReady(want)
		s.submit(add("k"))
		s.reply(s.waitForOne(), ok)
		s.wantNotReady(health.None)

		s.refuseFor(2*timeouts.Unready, add("k"), code)
		s.wait(timeouts.Unready)
		s.wantNotReady(health.None)
	}
}

func TestOneClientsFailuresLeaveAClientReady(t *testing.T) {
	s := newScript(t, Config{Replicas: 3})
	s.refuseFor(2*timeouts.Unready, add("new"), command.CodeOOM)
	s.wantNotReady(health.None)
	s.refuseFor(2*timeouts.Unready, command.AppendNumbered(nil, add("k"), command.NewSessionID(1e18, 7), 9, 3), command.CodeTryAgain)
	s.wantNotReady(health.None)
}

func TestAClientIsReadyAsSoonAsAnOutageEnds(t *testing.T) {
	s := newScript(t, Config{Replicas: 1})
	s.refuseFor(2*timeouts.Unready, add("k"), command.CodeTryAgain)
	s.LinkDown(s.now, 0)
	s.wantNotReady(health.NoReplica)
	s.LinkUp(s.now, 0, Pong{Clock: epoch.Add(s.now), Ready: true})
	s.wantNotReady(health.None)
}

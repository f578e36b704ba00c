package driver

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

// Open starts work of its own. A Node that never heard of its end would never be idle, so it
// could neither stop nor install a state, and would never tell a peer that some history is gone.
func TestWorkThatEndsWhileANodeIsOpeningIsKeptForIt(t *testing.T) {
	loop := poll.Start()
	defer loop.Close()
	s := &Server{settings: shared.Settings{Handover: &shared.Handover{}}, mailbox: &mailbox{loop: loop}, env: &realEnv{}}
	s.meanwhile(func() {
		s.mailbox.postFinished(func() {})
		refused := make(chan struct{})
		s.Open(func(submit.Pack) { close(refused) }).Submit(submit.Pack(nil).Append(1, []byte("any")), submit.Terms{})
		<-refused // so the loop has been through the mail
	})
	var mail mail
	if s.mailbox.collect(&mail); len(mail.finished) != 1 {
		t.Error("it was thrown away")
	}
}

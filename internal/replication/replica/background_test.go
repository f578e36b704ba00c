package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

// queueEnv keeps background work until it is told to run it.
type queueEnv struct {
	Env
	jobs []func()
}

func (e *queueEnv) Now() time.Duration { return 0 }

func (e *queueEnv) Go(_ Worker, work, done func()) {
	e.jobs = append(e.jobs, func() { work(); done() })
}

// After a failed sync nobody knows what the disk holds, and bundles may be queued behind it.
func TestNoDiskWorkFollowsAFailure(t *testing.T) {
	env, failure := &queueEnv{}, errors.New("a failed sync")
	n := newNode(Settings{Totals: &Totals{}, Handover: &Handover{}}, env)
	n.background(StateWorker, func() error { return failure }, nil)
	n.background(StateWorker, func() error { t.Error("later work ran"); return nil }, nil)
	for _, job := range env.jobs {
		job()
	}
	if !errors.Is(n.Err(), failure) || !n.Idle() {
		t.Errorf("the node has ended with %v, and is idle: %v", n.Err(), n.Idle())
	}
}

// Open starts work of its own. A Node that never heard of its end would never be idle, so it
// could neither stop nor install a state, and would never tell a peer that some history is gone.
func TestWorkThatEndsWhileANodeIsOpeningIsKeptForIt(t *testing.T) {
	loop := poll.Start()
	defer loop.Close()
	s := &Server{settings: Settings{Handover: &Handover{}}, mailbox: &mailbox{loop: loop}, env: &realEnv{}}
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

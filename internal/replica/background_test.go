package replica

import (
	"errors"
	"testing"
)

// queueEnv keeps background work until it is told to run it.
type queueEnv struct {
	clockEnv
	jobs []func()
}

func (e *queueEnv) Go(_ Worker, work, done func()) {
	e.jobs = append(e.jobs, func() { work(); done() })
}

// After a failed sync nobody knows what the disk holds, and parcels may be queued behind it.
func TestNoDiskWorkFollowsAFailure(t *testing.T) {
	env, failure := &queueEnv{}, errors.New("a failed sync")
	n := newNode(Settings{}, env)
	n.background(StateWorker, func() error { return failure }, nil)
	n.background(StateWorker, func() error { t.Error("later work ran"); return nil }, nil)
	for _, job := range env.jobs {
		job()
	}
	if !errors.Is(n.Err(), failure) || !n.Idle() {
		t.Errorf("the node has ended with %v, and is idle: %v", n.Err(), n.Idle())
	}
}

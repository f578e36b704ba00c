package shared

import (
	"errors"
	"testing"
	"time"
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
	n := New(Settings{Handover: &Handover{}}, env, nil)
	n.Background(StateWorker, func() error { return failure }, nil)
	n.Background(StateWorker, func() error { t.Error("later work ran"); return nil }, nil)
	for _, job := range env.jobs {
		job()
	}
	if !errors.Is(n.Err, failure) || n.Busy != 0 {
		t.Errorf("the node has ended with %v, and is idle: %v", n.Err, n.Busy == 0)
	}
}

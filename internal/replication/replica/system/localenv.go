package system

import (
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhouse/tallyhouse/internal/process/thread"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Env is the part of a shared.Env that needs neither peers nor a loop: the clocks and the cores.
type Env struct {
	// Start is the moment from which Now counts.
	Start      time.Time
	wall       func() time.Time
	background *thread.Background
	// helpers share the work that it spreads with Each.
	helpers []*thread.Background
}

// NewEnv starts some threads, which last until Close.
func NewEnv(wall func() time.Time) Env {
	e := Env{Start: time.Now(), wall: wall, background: thread.StartBackground()}
	for range checkpoint.MostDonorThreads {
		e.helpers = append(e.helpers, thread.StartBackground())
	}
	return e
}

func (e *Env) Now() time.Duration { return time.Since(e.Start) }

func (e *Env) Wall() command.Time { return command.Time(e.wall().UnixNano()) }

func (e *Env) AtLowPriority(work func() error) error { return e.background.Run(work) }

func (e *Env) GiveWay() {
	e.background.GiveWay()
	for _, helper := range e.helpers {
		helper.GiveWay()
	}
}

func (e *Env) Each(n int, work func(int) error) error {
	var g errgroup.Group
	g.SetLimit(min(runtime.GOMAXPROCS(0), 8))
	atLowPriority := e.background.IsCaller()
	for i := range n {
		part := func() error { return work(i) }
		if atLowPriority {
			g.Go(func() error { return e.helpers[i%len(e.helpers)].Run(part) })
		} else {
			g.Go(part)
		}
	}
	return g.Wait()
}

func (e *Env) Close() {
	e.background.Close()
	for _, helper := range e.helpers {
		helper.Close()
	}
}

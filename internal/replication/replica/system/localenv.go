package system

import (
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhouse/tallyhouse/internal/process/thread"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Env is the part of a shared.Env that needs neither peers nor a loop: the clocks and the cores.
type Env struct {
	// Start is the moment from which Now counts.
	Start      time.Time
	wall       func() time.Time
	background *thread.Background
}

// NewEnv starts a thread, which lasts until Close.
func NewEnv(wall func() time.Time) Env {
	return Env{Start: time.Now(), wall: wall, background: thread.StartBackground()}
}

func (e *Env) Now() time.Duration { return time.Since(e.Start) }

func (e *Env) Wall() command.Time { return command.Time(e.wall().UnixNano()) }

func (e *Env) AtLowPriority(work func() error) error { return e.background.Run(work) }

func (e *Env) GiveWay() { e.background.GiveWay() }

func (e *Env) Each(n int, work func(int) error) error {
	var g errgroup.Group
	g.SetLimit(min(runtime.GOMAXPROCS(0), 8))
	for i := range n {
		g.Go(func() error { return work(i) })
	}
	return g.Wait()
}

func (e *Env) Close() { e.background.Close() }

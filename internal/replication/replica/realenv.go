package replica

import (
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhouse/tallyhouse/internal/process/thread"
	"github.com/tallyhouse/tallyhouse/internal/replication/peer"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// LeastThreads is one each for the loop, the executor, the log's sync and cleanup. Go knows
// no priorities, and leaves a goroutine its thread well into a system call. So with fewer,
// commands wait for a step of cleanup to end. With these the kernel decides who has a core.
const LeastThreads = 4

// realEnv is the Env of a Server.
type realEnv struct {
	start     time.Time
	wall      func() time.Time
	transport *peer.Transport
	// tied is told of each Connect.
	tied       func(*Ties)
	workers    [Workers]*thread.Queue[job]
	background *thread.Background
}

type job struct{ work, done func() }

func newRealEnv(transport *peer.Transport, mailbox *mailbox, wall func() time.Time) *realEnv {
	e := &realEnv{start: time.Now(), wall: wall, transport: transport, background: thread.StartBackground()}
	for w := range Workers {
		// A Node limits what it gives each worker to well below this.
		const mostJobs = 1024
		jobs := thread.NewQueue[job](mostJobs, w == LogWorker || w == MachineWorker)
		e.workers[w] = jobs
		go func() {
			for j, ok := jobs.Take(); ok; j, ok = jobs.Take() {
				j.work()
				mailbox.postFinished(j.done)
			}
		}()
	}
	return e
}

func (e *realEnv) Now() time.Duration { return time.Since(e.start) }

func (e *realEnv) Wall() command.Time { return command.Time(e.wall().UnixNano()) }

func (e *realEnv) Send(to int, frame []byte, bulk bool) {
	if bulk {
		e.transport.SendBulk(to, frame)
	} else {
		e.transport.Send(to, frame)
	}
}

func (e *realEnv) Connect(t Ties) {
	e.transport.SetVoter(t.IsVoter)
	e.transport.SetLinks(t.Links, t.Notice)
	e.tied(&t)
}

func (e *realEnv) Linked(link int) bool { return e.transport.Stats(link).Connected }

func (e *realEnv) BulkBytes(to int) int { return e.transport.BulkBytes(to) }

func (e *realEnv) Go(worker Worker, work, done func()) { e.workers[worker].Put(job{work, done}) }

func (e *realEnv) AtLowPriority(work func() error) error { return e.background.Run(work) }

func (e *realEnv) GiveWay() { e.background.GiveWay() }

func (e *realEnv) Each(n int, work func(int) error) error {
	var g errgroup.Group
	g.SetLimit(min(runtime.GOMAXPROCS(0), 8))
	for i := range n {
		g.Go(func() error { return work(i) })
	}
	return g.Wait()
}

func (e *realEnv) close() {
	e.background.Close()
	for _, jobs := range e.workers {
		jobs.Close()
	}
	e.transport.Close()
}

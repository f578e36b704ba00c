package driver

import (
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/thread"
	"github.com/tallyhouse/tallyhouse/internal/replication/peer"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/system"
)

// LeastThreads is one each for the loop, the executor, the log's sync and cleanup. Go knows
// no priorities, and leaves a goroutine its thread well into a system call. So with fewer,
// commands wait for a step of cleanup to end. With these the kernel decides who has a core.
const LeastThreads = 4

// realEnv is the Env of a Server.
type realEnv struct {
	system.Env
	transport *peer.Transport
	// tied is told of each Connect.
	tied    func(*shared.Ties)
	workers [shared.Workers]*thread.Queue[job]
	worked  [shared.Workers]atomic.Int64
}

type job struct{ work, done func() }

func newRealEnv(transport *peer.Transport, mailbox *mailbox, wall func() time.Time) *realEnv {
	e := &realEnv{Env: system.NewEnv(wall), transport: transport}
	for w := range shared.Workers {
		// A Node limits what it gives each worker to well below this.
		const mostJobs = 1024
		jobs := thread.NewQueue[job](mostJobs, w == shared.LogWorker || w == shared.MachineWorker)
		e.workers[w] = jobs
		go jobs.Serve(func(j job) {
			began := e.Now()
			j.work()
			e.worked[w].Add(int64(e.Now() - began))
			mailbox.postFinished(j.done)
		})
	}
	return e
}

func (e *realEnv) Send(to int, frame []byte, bulk bool) {
	if bulk {
		e.transport.SendBulk(to, frame)
	} else {
		e.transport.Send(to, frame)
	}
}

func (e *realEnv) Connect(t shared.Ties) {
	e.transport.SetVoter(t.IsVoter)
	e.transport.SetLinks(t.Links, t.Notice)
	e.tied(&t)
}

func (e *realEnv) Linked(link int) bool { return e.transport.Stats(link).Connected }

func (e *realEnv) BulkBytes(to int) int { return e.transport.BulkBytes(to) }

func (e *realEnv) Go(worker shared.Worker, work, done func()) { e.workers[worker].Put(job{work, done}) }

func (e *realEnv) Worked(worker shared.Worker) time.Duration {
	return time.Duration(e.worked[worker].Load())
}

func (e *realEnv) close() {
	e.Env.Close()
	for _, jobs := range e.workers {
		jobs.Close()
	}
	e.transport.Close()
}

package executor

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/base/tracelog/tracelogtest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
)

const epoch = command.Time(1_800_000_000 * time.Second)

func newMachine() *quota.Machine { return quota.NewMachine(quota.Config{Chunks: 4}) }

// heldWorker keeps jobs until the test runs them.
type heldWorker struct{ jobs []func() }

func (w *heldWorker) take(work, done func()) { w.jobs = append(w.jobs, func() { work(); done() }) }

func (w *heldWorker) runAll() {
	for ; len(w.jobs) > 0; w.jobs = w.jobs[1:] {
		w.jobs[0]()
	}
}

func randomCommands(r *rand.Rand) (commands []command.Command) {
	for range 1 + r.IntN(200) {
		op := command.Op{Kind: command.KindIncrBy, Key: fmt.Append(nil, r.IntN(50)), N: r.Int64N(100)}
		if r.IntN(4) == 0 {
			op.Kind, op.TTLMs = command.KindSet, 1+r.Int64N(20)
		}
		commands = append(commands, op.Append(nil))
	}
	return commands
}

func increments(count int) []command.Command {
	return slices.Repeat([]command.Command{command.Op{Kind: command.KindIncrBy, Key: []byte("k"), N: 1}.Append(nil)}, count)
}

// The worker is a real goroutine, so that the race detector can see who touches what.
func TestRepliesAreThoseOfAMachineThatNeverLags(t *testing.T) {
	type job struct{ work, done func() }
	jobs, finished := make(chan job, maxJobs), make(chan func(), maxJobs)
	defer close(jobs)
	go func() {
		for j := range jobs {
			j.work()
			finished <- j.done
		}
	}()
	e, model := New(newMachine(), func(work, done func()) { jobs <- job{work, done} }, tracelog.Log{}), newMachine()
	var got, want []string
	for r, stamp := rand.New(rand.NewPCG(1, 1)), epoch; len(want) < 30_000; stamp += command.Time(time.Millisecond) {
		commands := randomCommands(r)
		switch r.IntN(8) {
		case 0:
			model.Barrier(stamp)
			e.Barrier(stamp)
		case 1:
			model.Apply(commands, stamp, nil)
			e.Apply(commands, 0, txn.Timing{Stamp: stamp}, nil)
		case 2:
			for e.Flush(); len(finished) > 0; {
				(<-finished)()
			}
		default:
			model.Apply(commands, stamp, func(_ int, r command.Reply) { want = append(want, r.String()) })
			e.Apply(commands, 0, txn.Timing{Stamp: stamp}, func(replies []command.Reply) {
				for _, r := range replies {
					got = append(got, r.String())
				}
			})
		}
	}
	for e.Flush(); !e.Idle(); e.Flush() {
		(<-finished)()
	}
	if !slices.Equal(got, want) || !reflect.DeepEqual(*e.Summary(), model.Summary()) {
		t.Errorf("got %d replies and %+v, which differ from the %d and %+v of the model", len(got), e.Summary(), len(want), model.Summary())
	}
}

func TestQueuedBytesBoundWhatIsAdded(t *testing.T) {
	var w heldWorker
	e := New(newMachine(), w.take, tracelog.Log{})
	// A short command that starts a session adds much more than its own length.
	for i := range uint64(100) {
		add := command.Op{Kind: command.KindAdd, Key: []byte("k"), N: 1}.Append(nil)
		first := command.AppendNumbered(nil, add, command.NewSessionID(epoch, i), 1, 0)
		e.Apply([]command.Command{first}, price.MaxChangeBytes(first.Decoded()), txn.Timing{Stamp: epoch}, nil)
	}
	bound := e.QueuedBytes()
	e.Flush()
	if w.runAll(); e.ChangedBytes() > bound || e.ChangedBytes() == 0 || e.QueuedBytes() != 0 {
		t.Errorf("commands that counted as %d bytes added %d, and %d are left", bound, e.ChangedBytes(), e.QueuedBytes())
	}
}

func TestTheMachineHasOneOwnerAtATime(t *testing.T) {
	var w heldWorker
	e := New(newMachine(), w.take, tracelog.Log{})
	e.Barrier(epoch)
	if e.Borrow() == nil {
		t.Error("the loop may not look at a machine that the worker has not been given")
	}
	if e.Flush(); e.Borrow() != nil {
		t.Error("the loop may look at a machine that the worker has")
	}
	if w.runAll(); e.Borrow() == nil || e.Summary().Clock != epoch {
		t.Error("the machine has not come back")
	}
}

// Handing over a job must never block, however long the worker has been away.
func TestTheWorkerIsGivenOnlySoManyJobs(t *testing.T) {
	var w heldWorker
	e, done := New(newMachine(), w.take, tracelog.Log{}), 0
	for range 3 * maxJobs {
		e.Do(func(*quota.Machine) {}, func() { done++ })
		e.Apply(increments(jobCommands), 0, txn.Timing{Stamp: epoch}, nil)
		e.Flush()
	}
	if len(w.jobs) != maxJobs {
		t.Errorf("the worker has %d jobs", len(w.jobs))
	}
	for range 3 {
		w.runAll()
		e.Flush()
	}
	if done != 3*maxJobs || !e.Idle() {
		t.Errorf("%d tasks were done", done)
	}
}

// The simulator holds the machine to its bounds by these lines. Jobs are used again, so this takes several.
func TestEveryJobTracesTheSizeThatItLeaves(t *testing.T) {
	var w heldWorker
	traced := map[string]int{}
	e := New(newMachine(), w.take, tracelogtest.Counter(traced))
	for jobs := 1; jobs <= 3; jobs++ {
		e.Apply(randomCommands(rand.New(rand.NewPCG(1, 1))), 0, txn.Timing{Stamp: epoch}, nil)
		e.Flush()
		if w.runAll(); traced[tracelog.Applied] != jobs {
			t.Fatalf("after %d jobs: %v", jobs, traced)
		}
	}
}

package executor

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/lab/accountcheck"
	"github.com/tallyhouse/tallyhouse/internal/process/thread"
	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/account/accounttest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
)

// eagerCrew is a replica's, to which no job is too small.
type eagerCrew struct{ *thread.Crew }

func (eagerCrew) Pays(int) bool { return true }

func newMachineOfAccounts(t *testing.T, lanes, threads int) *quota.Machine {
	crew := thread.StartCrew(threads)
	t.Cleanup(crew.Close)
	m := quota.NewMachine(quota.Config{Chunks: 4, Lanes: lanes, Crew: eagerCrew{crew}})
	m.SetFormat(format.Supported.Newest)
	return m
}

func onAccounts(g *accountcheck.Generator, count int) (commands []command.Command, now command.Time) {
	for len(commands) < count {
		if c, err := accounttest.Parse(g.Next()...); err == nil && c.Op != account.OpList {
			commands = append(commands, c.Append(nil))
		}
	}
	now = command.Time(g.Time()) * command.Millisecond
	for _, c := range commands {
		c.SetArrival(now)
	}
	return commands, now
}

// The helpers are real threads, so that the race detector can see who touches what.
func TestLanesOnThreadsAnswerAsOneTableDoes(t *testing.T) {
	var ranAhead uint64
	for seed := range uint64(12) {
		var w heldWorker
		e, model := New(newMachineOfAccounts(t, 1+int(seed), 2+int(seed%3)), w.take, tracelog.Log{}), newMachineOfAccounts(t, 0, 1)
		g := accountcheck.NewGenerator(seed, accountcheck.Wild)
		var got, want []string
		for turn := range 60 {
			commands, now := onAccounts(g, 1+turn%40)
			model.Apply(commands, now, func(_ int, r command.Reply) { want = append(want, r.String()) })
			e.Apply(commands, 0, txn.Timing{Stamp: now}, func(replies []command.Reply) {
				for _, r := range replies {
					got = append(got, r.String())
				}
			})
			if turn%6 == 5 {
				model.Barrier(now)
				e.Barrier(now)
				w.runAll()
			}
			e.Flush()
		}
		for ; !e.Idle(); e.Flush() {
			w.runAll()
		}
		if !slices.Equal(got, want) || e.Summary().Writes != model.Summary().Writes {
			t.Errorf("seed %d: the replies or the writes differ", seed)
		}
		ranAhead += e.Summary().RanAhead
	}
	if ranAhead == 0 {
		t.Error("no command ran ahead")
	}
}

func charges(t *testing.T, count int) (commands []command.Command) {
	for i := range count {
		c, err := accounttest.Parse("TH.CHARGE", fmt.Sprint("customer", i), "units", "1")
		if err != nil {
			t.Fatal(err)
		}
		commands = append(commands, c.Append(nil))
	}
	return commands
}

func TestAJobGrowsWhileTheWorkerHasEnough(t *testing.T) {
	var w heldWorker
	m := newMachineOfAccounts(t, 4, 1)
	m.Apply(charges(t, 8), epoch, nil)
	e, answered := New(m, w.take, tracelog.Log{}), 0
	turn := func() {
		e.Apply(increments(1), 0, txn.Timing{Stamp: epoch}, func([]command.Reply) { answered++ })
		e.Flush()
	}
	for range enoughJobs + jobCommands - 1 {
		turn()
	}
	if len(w.jobs) != enoughJobs {
		t.Fatalf("the worker has %d jobs, though the last is not full", len(w.jobs))
	}
	turn()
	turn()
	if len(w.jobs) != enoughJobs+1 {
		t.Fatalf("the worker has %d jobs, though one has filled up", len(w.jobs))
	}
	w.runAll()
	e.Flush()
	w.runAll()
	if answered != enoughJobs+jobCommands+1 || !e.Idle() {
		t.Errorf("%d commands were answered", answered)
	}
}

func TestJobsAreLargerOnlyWhileTheyAreDivided(t *testing.T) {
	var w heldWorker
	e := New(newMachineOfAccounts(t, 4, 1), w.take, tracelog.Log{})
	jobsFor := func(commands []command.Command) int {
		for batch := range slices.Chunk(commands, 16) {
			e.Apply(batch, 0, txn.Timing{Stamp: epoch}, nil)
		}
		e.Flush()
		defer w.runAll()
		return len(w.jobs)
	}
	const usual = dividedJobCommands / jobCommands
	divided, onKeys := charges(t, dividedJobCommands), increments(dividedJobCommands)
	if got, want := []int{jobsFor(divided), jobsFor(divided), jobsFor(onKeys), jobsFor(onKeys)}, []int{usual, 1, 1, usual}; !slices.Equal(got, want) {
		t.Errorf("they took %v jobs, and not %v", got, want)
	}
}

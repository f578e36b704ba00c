package sim

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

const (
	ms = time.Millisecond
	us = time.Microsecond

	// epoch is the true time at which every run begins.
	epoch = command.Time(1_800_000_000 * time.Second)
)

// world is one simulated cluster, with its clients.
type world struct {
	// feed is what readFeeds has found, if it was called.
	feed string

	shape
	rand   *rand.Rand
	now    time.Duration
	events eventQueue
	// scheduled numbers the events, so that those of one moment keep their order.
	scheduled uint64

	// machines[id] is the machine that has the id now. zombies are machines
	// that were replaced while still running.
	machines []*machine
	zombies  []*machine
	// followers have the links after the replicas'. Only followers.go adds any.
	followers []*machine
	links     [][]link
	oracle    *oracle
	name      lineage.Name
	// children has the oracle of each group that a split has founded, by its name. It is nil unless the run has splits.
	children map[uint64]*oracle
	requests []*request
	// withheld counts the commands that clients did not send, since too many were open.
	withheld int
	// leap is how far clocks may have taken the cluster's time ahead, and
	// clockError how far from true time either way. Only clocks.go sets them.
	leap, clockError time.Duration
	leeway           leeway
	// idleMergesTake is added to the last wait, for a common checkpoint. No command waits for it.
	idleMergesTake time.Duration
	// unattended means that no operator comes unless called, even if only a bare majority has its disks.
	unattended bool
	// sessionLife, if set, is that of every edge.
	sessionLife time.Duration

	// Only hostile runs set these. formerDiskBytes is the highest bound that has
	// been replaced. With syncsFail, a disk that fails does not lose its power.
	thin            *thinWay
	formerDiskBytes int64
	// mayBeTooLow means that bounds were lowered beneath what was in flight, so that a replica may refuse them.
	mayBeTooLow bool
	syncsFail   bool

	// releasesDiffer means that a process may rightly stop for a format. Only formats_test.go sets it.
	releasesDiffer bool
	// memoryFailed means that a replica has applied a wrong command, so that states may differ. Only stories set it.
	memoryFailed bool

	// unobserved means that the disks came from another world, so that no oracle knows their history.
	unobserved bool

	// uptime is what every process's steady clock showed when the run began.
	uptime time.Duration
	// scripted is set by RunScripts.
	scripted bool
	// billing is set while the clients send commands on accounts.
	billing *billing
	// tenants are in every replica's users file. Only the runs of tenants.go and claims.go have any.
	tenants *tenant.Set

	// roster is the newest that any process has had. Only members.go changes it, and sets the next three.
	roster roster.Roster
	// circles has the voters of that and of each plan since, by their keys. It is nil unless RunMembers rehearses by it.
	circles map[uint64][]*machine
	// spareAfter is in every machine's flags, and trap is told of every rare path.
	spareAfter time.Duration
	trap       func(m *machine, path string)
	// beforeOpen, if set, sees each process that is about to open its folder for the first time.
	beforeOpen func(*process)

	rehearsals rehearsals
	upgrade    upgrade

	reached map[string]int
	// searchSteps is how many steps the checker took to judge the recording.
	searchSteps int
	trace       io.Writer
	// tap, if set, sees every frame as it is sent.
	tap func(from, to int, frame []byte)
	err error
}

func newWorld(s shape, rng *rand.Rand, trace io.Writer) *world {
	w := &world{shape: s, rand: rng, now: ms, reached: map[string]int{}, trace: trace}
	w.oracle = newOracle(w)
	for id := range s.replicas {
		w.links = append(w.links, make([]link, s.replicas))
		w.machines = append(w.machines, w.foundMachine(id))
	}
	return w
}

type event struct {
	at     time.Duration
	number uint64
	run    func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].number < q[j].number
}

// Push and Pop only resize, so that no event is boxed in an interface.
func (q *eventQueue) Push(any) {}
func (q *eventQueue) Pop() any { *q = (*q)[:len(*q)-1]; return nil }

func (w *world) after(delay time.Duration, run func()) {
	w.scheduled++
	w.events = append(w.events, event{w.now + delay, w.scheduled, run})
	heap.Push(&w.events, nil)
}

// runUntil runs events until the condition holds, and reports whether it did
// within the limit. The condition is looked at every simulated millisecond.
func (w *world) runUntil(limit time.Duration, condition func() bool) bool {
	for end := w.now + limit; w.err == nil && w.now < end; {
		if condition() {
			return true
		}
		w.runFor(ms)
	}
	return false
}

func (w *world) runFor(d time.Duration) {
	end := w.now + d
	for w.err == nil && len(w.events) > 0 && w.events[0].at <= end {
		e := w.events[0]
		heap.Pop(&w.events)
		w.now = e.at
		e.run()
		w.rehearseIfDue()
	}
	w.now = end
}

func (w *world) failf(format string, args ...any) {
	if w.err == nil {
		w.err = fmt.Errorf("at %v: "+format, append([]any{w.now}, args...)...)
	}
}

// An alarm rings once, at the earliest of the times for which it has been set.
type alarm struct{ at time.Duration }

func (a *alarm) set(w *world, delay time.Duration, ring func()) {
	at := w.now + delay
	if a.at != 0 && a.at <= at {
		return
	}
	a.at = at
	w.after(delay, func() {
		if a.at == at {
			a.at = 0
			ring()
		}
	})
}

func (w *world) tracef(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%10.3f  %s\n", float64(w.now)/float64(ms), fmt.Sprintf(format, args...))
	}
}

func (w *world) reach(path string) {
	w.reached[path]++
	w.tracef("(%s)", path)
}

func (w *world) chance(p float64) bool { return p > 0 && w.rand.Float64() < p }

// upTo returns a time from zero to d.
func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(d) + 1))
}

func pick[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

// must turns an error into a panic, which fails the run.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

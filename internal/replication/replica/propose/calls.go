package propose

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/executor"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
)

// runnerHost is the replica as its script.Runner sees it.
type runnerHost struct {
	host     Host
	paxos    *paxos.Node
	executor *executor.Executor
	beacons  *beacon.Exchange
}

// Read spares a lone call the way to an idle executor and back.
func (h *runnerHost) Read(work func(*quota.Machine), done func()) {
	if !h.executor.Idle() {
		h.executor.Do(work, done)
		return
	}
	h.executor.Guard(func() { work(h.executor.Borrow()) })
	done()
}

func (h *runnerHost) Work(worker int, work, done func()) { h.host.RunScript(worker, work, done) }

// Stamp does not wait for the next beacons to undo a freeze, or a script would run again and again at the same old time.
func (h *runnerHost) Stamp() command.Time {
	return h.beacons.Time.Stamp(max(h.executor.Summary().Clock, command.Time(h.paxos.LatestTime())))
}

func (h *runnerHost) Distance() time.Duration { return h.beacons.Distance(h.host.TurnTime()) }

func (h *runnerHost) Contests() eval.Contests { return h.executor.Summary().Contests }

func (h *runnerHost) SharesGlance(a, b eval.Reads) bool {
	return eval.SharesGlance(h.host.Ownership(), a, b)
}

package session

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
)

// commandOverhead is roughly what a command costs besides its bytes, if it strays.
const commandOverhead = 200

// ledger counts what the commands that have left the queue hold until they are answered, in all and for each user.
type ledger struct {
	queue *admit.Queue
	stats *Stats

	// bytes is the memory of all, and runnerBytes of those that may wait in a runner.
	bytes, runnerBytes int
	verdicts           uint64
	failures           failures
}

// sums sums up some commands of one run.
type sums struct {
	count, cost, bytes int
	// credit is the part of the cost that counts against the credit.
	credit int
	// anyNumbered means that one of them is in the run's session.
	anyNumbered bool
}

func (t *sums) add(e *entry) {
	t.count, t.cost, t.bytes = t.count+1, t.cost+int(e.cost), t.bytes+int(e.size)+commandOverhead
	if e.marks&holdsCredit != 0 {
		t.credit += int(e.cost)
	}
	t.anyNumbered = t.anyNumbered || e.form.hasOurNumber()
}

func (l *ledger) hold(user *admit.Holding, bytes int) {
	l.bytes, user.Bytes = l.bytes+bytes, user.Bytes+bytes
}

func (l *ledger) holdForRunner(user *admit.Holding, bytes int) {
	l.runnerBytes, user.RunnerBytes = l.runnerBytes+bytes, user.RunnerBytes+bytes
}

func (l *ledger) fly(user *admit.Holding, cost int) {
	user.Cost += cost
	l.queue.Fly(cost)
}

// served notes that commands of a run have got their outcomes.
func (l *ledger) served(now time.Duration, r *run, count, cost int) {
	l.queue.Served(cost)
	if r.holding.ServedAt = now; r.source.acknowledges == nil {
		l.stats.Waits.ObserveMany(now-r.arrivedAt, count)
	}
}

// releaseCredit stops counting a stray against the credit.
func (l *ledger) releaseCredit(cmd *stray) {
	if cmd.marks&holdsCredit != 0 {
		cmd.marks &^= holdsCredit
		l.fly(cmd.holding, -cmd.cost)
	}
}

// releaseCall gives up a stray's place among its user's calls.
func (l *ledger) releaseCall(cmd *stray) {
	if cmd.marks&inCallLimit != 0 {
		cmd.marks &^= inCallLimit
		cmd.holding.Calls.Release()
	}
}

// release gives back all that a stray holds.
func (l *ledger) release(cmd *stray) {
	l.releaseCredit(cmd)
	l.releaseCall(cmd)
	bytes := len(cmd.body) + commandOverhead
	if l.hold(cmd.holding, -bytes); cmd.marks&mayWait != 0 {
		l.holdForRunner(cmd.holding, -bytes)
	}
}

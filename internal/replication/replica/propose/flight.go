package propose

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/room"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
)

// maxCostInFlight limits the cost of the commands in batches of which nothing is learned yet.
// More would only queue inside the protocol, where nothing can be shed. The
// conflicting commands of a batch that has begun to be answered are not counted, or
// they would hold up commuting ones whenever there is no coordinator.
const maxCostInFlight = 16384

// flight is a proposed batch of which some commands are not yet applied.
type flight struct {
	batch      *paxos.Batch
	waiters    []waiter // by command; the source is nil if nobody waits
	cost       int      // of all its commands
	parts      []part   // of that cost, until it begins to be answered
	unapplied  int
	answering  bool
	proposedAt time.Duration
	// givenUp says that its clients were told UNKNOWN. The commands may still be
	// applied, so it keeps its allotment.
	givenUp   bool
	allotment room.Allotment
	probes    *probes
}

type waiter struct {
	source    *admit.Source
	tag       uint64
	arrivedAt time.Duration
	sentFor   command.Owner
	date      command.Time // as in admit.Command
}

// part is the cost of a run of one user's commands in a flight.
type part struct {
	holding *admit.Holding
	cost    int
}

// add counts a command against its user at once, so that a batch takes no more
// than that user's part of the credit.
func (f *flight) add(w waiter, holding *admit.Holding, cost int) {
	if len(f.parts) == 0 || f.parts[len(f.parts)-1].holding != holding {
		f.parts = append(f.parts, part{holding: holding})
	}
	f.parts[len(f.parts)-1].cost += cost
	f.waiters, f.cost, holding.Cost = append(f.waiters, w), f.cost+cost, holding.Cost+cost
}

// flights follows this replica's own batches from their proposal until all their commands
// are applied, and answers the clients that wait for them.
type flights struct {
	host   Host
	totals *Totals
	trace  tracelog.Log
	// timeout is for a command that is passed on to the runner.
	timeout time.Duration

	queue     *admit.Queue
	runner    *script.Runner
	admission *room.Admission

	// byPosition holds the flights by their position in this replica's lane. oldest
	// is the first that may still be awaited, and newest the last.
	byPosition     map[uint64]*flight
	lane           paxos.LaneID
	oldest, newest uint64
	// awaited counts those that have not been given up.
	awaited int
	spare   []*flight
}

// take returns an empty flight, which must be launched or recycled.
func (t *flights) take() *flight {
	last := len(t.spare) - 1
	if last < 0 {
		return &flight{}
	}
	f := t.spare[last]
	t.spare = t.spare[:last]
	return f
}

func (t *flights) launch(f *flight, b *paxos.Batch) {
	f.batch, f.unapplied, f.proposedAt = b, b.Len(), t.host.TurnTime()
	t.lane, t.newest = b.Lane, b.Position
	t.byPosition[b.Position] = f
	t.queue.Fly(f.cost)
	t.awaited++
}

// of returns nil for a batch that is not this replica's own.
func (t *flights) of(b *paxos.Batch) *flight {
	if b.Lane != t.lane {
		return nil
	}
	return t.byPosition[b.Position]
}

func (t *flights) passToRunner(cmd command.Command, w *waiter) {
	t.trace.Print("passed a command to the runner")
	t.runner.Add(script.Request{
		Command: cmd, Source: w.source, Tag: w.tag, Deadline: t.host.TurnTime() + t.timeout, Date: w.date,
		For: cmp.Or(cmd.Owner(), w.sentFor), Tenant: t.host.TenantOf(cmd), Caller: w.sentFor,
	})
}

// answer passes on the replies to commands of this replica's own, which have been applied.
func (t *flights) answer(f *flight, commands paxos.Bits, replies []command.Reply, fast bool) {
	if t.host.Ended() {
		return // the machine may be what is wrong
	}
	count := len(replies)
	if count > f.unapplied {
		panic(fmt.Sprintf("propose: %d commands of batch %d were applied, and only %d were still to be", count, f.batch.Position, f.unapplied))
	}
	for i := range commands.All() {
		switch w, r, cmd := &f.waiters[i], replies[0], claim.Bare(f.batch.Command(i)); {
		case w.source == nil:
		case r.IsAgain():
			t.trace.Print("sent a command again as a write")
			t.queue.Resubmit(t.host.TurnTime(), w.source, submit.Pack(nil).Append(w.tag, cmd.Strict()))
		case r.NeedsRunner() && !cmd.IsCommit():
			t.passToRunner(cmd, w)
		default:
			t.queue.Reply(w.source, w.tag, r)
			t.totals.Latency.Observe(t.host.TurnTime() - w.arrivedAt)
		}
		f.waiters[i].source, replies = nil, replies[1:]
	}
	if fast {
		t.totals.Fast += uint64(count)
	} else {
		t.totals.Classic += uint64(count)
	}
	if !f.answering {
		t.queue.Served(f.cost)
		t.queue.Timed(t.host.TurnTime() - f.proposedAt)
	}
	t.beginLanding(f)
	f.unapplied -= count
	if f.unapplied == 0 {
		t.release(f)
	}
}

func (t *flights) beginLanding(f *flight) {
	if !f.answering {
		f.answering = true
		t.queue.Fly(-f.cost)
		for _, p := range f.parts {
			p.holding.Cost -= p.cost
		}
	}
}

func (t *flights) release(f *flight) {
	if !f.givenUp {
		t.awaited--
	}
	t.admission.Release(&f.allotment)
	delete(t.byPosition, f.batch.Position)
	if f.probes != nil {
		f.probes.awaited = false
	}
	t.recycle(f)
}

func (t *flights) recycle(f *flight) {
	*f = flight{waiters: f.waiters[:0], parts: f.parts[:0], allotment: f.allotment}
	if len(t.spare) < 256 {
		t.spare = append(t.spare, f)
	}
}

// giveUpBefore answers UNKNOWN for the batches that were proposed before a time.
func (t *flights) giveUpBefore(limit time.Duration) {
	for ; t.oldest <= t.newest; t.oldest++ {
		f := t.byPosition[t.oldest]
		if f == nil {
			continue
		}
		if f.proposedAt >= limit {
			return
		}
		for _, w := range f.waiters {
			if w.source != nil {
				t.totals.Unknown++
				t.queue.Reply(w.source, w.tag, replyUnknown)
			}
		}
		clear(f.waiters)
		t.beginLanding(f)
		f.givenUp = true
		t.awaited--
	}
}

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
	waiters    []waiter // by command
	parts      []part
	cost       int // of all its commands
	unapplied  int
	answering  bool
	proposedAt time.Duration
	// givenUp says that its clients were told UNKNOWN. The commands may still be
	// applied, so it keeps its allotment.
	givenUp   bool
	allotment room.Allotment
	probes    *probes
}

// origin is what the commands of one run have in common. The source is nil if nobody waits for them.
type origin struct {
	source    *admit.Source
	holding   *admit.Holding
	arrivedAt time.Duration
	sentFor   command.Owner
	date      command.Time // as in admit.Command
}

func originOf(c *admit.Command) origin {
	return origin{c.Source, c.Holding, c.ArrivedAt, c.For, c.Date}
}

// part is neighbouring commands of one origin.
type part struct {
	origin
	cost int
}

// waiter is a command's tag, and its place among the parts.
type waiter struct {
	tag      uint64
	part     int32
	answered bool
}

// add counts a command against its user at once, so that a batch takes no more
// than that user's part of the credit.
func (f *flight) add(from origin, tag uint64, cost int) {
	if len(f.parts) == 0 || f.parts[len(f.parts)-1].origin != from {
		f.parts = append(f.parts, part{origin: from})
	}
	last := len(f.parts) - 1
	f.parts[last].cost += cost
	f.waiters, f.cost, from.holding.Cost = append(f.waiters, waiter{tag, int32(last), from.source == nil}), f.cost+cost, from.holding.Cost+cost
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

func (t *flights) passToRunner(cmd command.Command, w *origin, tag uint64) {
	t.trace.Print("passed a command to the runner")
	t.runner.Add(script.Request{
		Command: cmd, Source: w.source, Tag: tag, At: t.host.TurnTime(), Deadline: t.host.TurnTime() + t.timeout, Date: w.date,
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
	t.reply(f, commands, replies)
	if fast {
		t.totals.Fast += uint64(count)
	} else {
		t.totals.Classic += uint64(count)
	}
	if !f.answering {
		t.queue.Served(f.cost)
		t.queue.Timed(t.host.TurnTime()-f.proposedAt, t.host.Backlog(t.queue.WasOverloaded()))
	}
	t.beginLanding(f)
	f.unapplied -= count
	if f.unapplied == 0 {
		t.release(f)
	}
}

func (t *flights) reply(f *flight, commands paxos.Bits, replies []command.Reply) {
	// Neighbours have mostly waited equally long, and are counted together.
	var arrivedAt time.Duration
	var alike int
	for i := range commands.All() {
		w, r := &f.waiters[i], replies[0]
		switch from := &f.parts[w.part].origin; {
		case w.answered:
		case r.IsAgain():
			t.trace.Print("sent a command again as a write")
			t.queue.Resubmit(t.host.TurnTime(), from.source, submit.Pack(nil).Append(w.tag, f.command(i).Strict()))
		case r.NeedsRunner() && !f.command(i).IsCommit():
			t.passToRunner(f.command(i), from, w.tag)
		default:
			t.queue.Reply(from.source, w.tag, r)
			if from.arrivedAt != arrivedAt {
				t.totals.Latency.ObserveMany(t.host.TurnTime()-arrivedAt, alike)
				arrivedAt, alike = from.arrivedAt, 0
			}
			alike++
		}
		w.answered, replies = true, replies[1:]
	}
	t.totals.Latency.ObserveMany(t.host.TurnTime()-arrivedAt, alike)
}

func (f *flight) command(i int) command.Command { return claim.Bare(f.batch.Command(i)) }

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
	clear(f.parts)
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
		for i := range f.waiters {
			if w := &f.waiters[i]; !w.answered {
				t.totals.Unknown++
				t.queue.Reply(f.parts[w.part].source, w.tag, replyUnknown)
				w.answered = true
			}
		}
		t.beginLanding(f)
		f.givenUp = true
		t.awaited--
	}
}

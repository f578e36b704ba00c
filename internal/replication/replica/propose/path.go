package propose

import (
	"math"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/executor"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/room"
)

// Path takes one incarnation's commands from their sources to the protocol, and their replies back.
// Only the replica's loop may use it. Its methods are here in the order of a turn.
type Path struct {
	clients *clients
	// These are nil in a Path that is only Refusing.
	intake  *intake
	lookups *lookups
	flights *flights
}

// Refusing returns the Path of a replica that has no state. It has only a queue, so it can
// Submit, Close, TendQueue, Deliver and RunCalls.
func Refusing(c Config) *Path { return &Path{clients: newClients(c, nil)} }

// New returns the Path of a replica that has loaded its state.
func New(c Config, protocol *paxos.Node, machine *executor.Executor, beacons *beacon.Exchange, admission *room.Admission) *Path {
	p := &Path{clients: newClients(c, &runnerHost{host: c.Host, paxos: protocol, executor: machine, beacons: beacons})}
	queue, runner := p.clients.queue, p.clients.runner
	p.flights = &flights{
		host: c.Host, totals: c.Totals, trace: c.Trace, timeout: c.Timeout,
		queue: queue, runner: runner, admission: admission, byPosition: map[uint64]*flight{},
	}
	p.lookups = &lookups{
		host: c.Host, bounds: c.Bounds, executor: machine, queue: queue, admission: admission,
		ahead: map[*admit.Source]int{}, chained: map[chainedNumber]int{},
	}
	p.intake = &intake{
		host: c.Host, bounds: c.Bounds, totals: c.Totals, leaps: &c.Handover.leaps, trace: c.Trace,
		batchPace: c.BatchPace, feedReviewEvery: c.FeedReviewEvery,
		paxos: protocol, executor: machine, beacons: beacons, queue: queue, runner: runner, flights: p.flights, lookups: p.lookups, admission: admission,
		unsettled: unsettledChanges{laneBytes: c.Bounds.LaneChangeBytes(c.Host.Voters()), mostBytes: c.Bounds.LaneAddedBytes},
	}
	return p
}

// Submit queues valid commands, as in submit.Source.
func (p *Path) Submit(source *Source, commands submit.Pack, terms submit.Terms) {
	p.clients.submit(source, commands, terms)
}

// Close drops a source's queued commands, and the replies to those in flight.
func (p *Path) Close(source *Source) { p.clients.close(source) }

// TendQueue refuses the queued commands that are late, or all if there is an obstacle that will last.
// catchingUp says that the replica is reading a peer's log or state.
func (p *Path) TendQueue(obstacle health.Reason, catchingUp bool) {
	p.clients.tend(obstacle, catchingUp)
}

// TendSetAside does the same for the commands that have left the queue, and are not proposed yet.
func (p *Path) TendSetAside(obstacle health.Reason) { p.intake.tendLookups(obstacle) }

// Propose gives the protocol the batches that are due, unless there is an obstacle. It returns when to call it again.
func (p *Path) Propose(obstacle health.Reason) (next time.Duration) {
	in := p.intake
	in.resizeFeed(obstacle)
	next = in.proposeClaims(obstacle)
	next = min(next, in.propose(obstacle))
	return min(next, in.yielding.due(in.host.TurnTime()), in.waiting.due())
}

// Answerer returns what takes the replies to some commands of a batch, or nil if that is not this replica's own.
func (p *Path) Answerer(b *paxos.Batch, commands paxos.Bits, fast bool) func([]command.Reply) {
	f := p.flights.of(b)
	if f == nil {
		return nil
	}
	return func(replies []command.Reply) { p.flights.answer(f, commands, replies, fast) }
}

// RegainedCredit reports whether commands that had to wait in this turn need not any more.
func (p *Path) RegainedCredit() bool { return p.intake.regainedCredit() }

// ForgetSettled frees the room that was kept for batches which are now in the base.
func (p *Path) ForgetSettled() { p.intake.forgetSettled() }

// WatchTime is a chore. It sees a leap of the cluster's time when that happens.
func (p *Path) WatchTime() { p.intake.watchTime() }

// GiveUpBefore answers UNKNOWN for the batches that were proposed before a time.
func (p *Path) GiveUpBefore(limit time.Duration) { p.flights.giveUpBefore(limit) }

// Deliver gives the sources the replies that have gathered.
func (p *Path) Deliver() { p.clients.deliver() }

// HasCalls reports whether the runner of scripts has work.
func (p *Path) HasCalls() bool { return !p.clients.runner.Idle() }

// RunCalls follows Deliver. It reports whether the runner has queued something to propose.
func (p *Path) RunCalls(obstacle health.Reason) (queuedMore bool) {
	queued := p.clients.queue.Len()
	p.clients.runCalls(obstacle)
	return p.clients.queue.Len() > queued
}

// AwaitsMachine reports that the next command needs a look at the machine, so that the executor is to be given nothing more just now.
func (p *Path) AwaitsMachine() bool { return p.intake.awaitsMachine }

// MayPropose reports whether there is room for another batch, and a time to give it.
func (p *Path) MayPropose() bool { return p.intake.mayPropose() }

// AwaitsBatches reports whether any proposed batch is neither applied nor given up.
func (p *Path) AwaitsBatches() bool { return p.flights.awaited > 0 }

// Waiting reports whether any command that has left the queue is unanswered.
func (p *Path) Waiting() bool { return p.AwaitsBatches() || p.lookups.bytes > 0 || p.HasCalls() }

// Admission is what judges the room for new keys.
func (p *Path) Admission() *room.Admission { return p.intake.admission }

// Confine keeps new keys, and unsettled batches, within the room that every voter of an epoch has.
func (p *Path) Confine(epoch uint64) { p.intake.confine(epoch) }

// MachineRoom is what the machine has been confined to. It is zero while that is its own room.
func (p *Path) MachineRoom() price.Footprint { return p.intake.machineRoom }

// LastPosition is that of the last batch of clients' commands in this replica's lane.
func (p *Path) LastPosition() uint64 { return p.flights.newest }

// MoveLane says that the batches which a Stop has left out have been proposed again, in the next epoch's lane.
func (p *Path) MoveLane(lane paxos.LaneID) { p.flights.lane = lane }

// CloseLane refuses the commands that a Stop has left out. None of them can run any more.
func (p *Path) CloseLane(left []paxos.Chosen) {
	for _, c := range left {
		if f := p.flights.of(c.Batch); f != nil && c.Commands != (paxos.Bits{}) {
			p.flights.trace.Print("refused what a Stop had left out")
			var replies []command.Reply
			for range c.Commands.All() {
				replies = append(replies, replyFollowing)
			}
			p.flights.answer(f, c.Commands, replies, false)
		}
	}
	p.flights.oldest, p.flights.newest = 0, 0
	p.intake.unsettled.settle(math.MaxUint64)
	p.intake.settleClaims(math.MaxUint64)
	p.intake.claiming = claiming{}
}

// never is the time of something that is not due.
const never = time.Duration(math.MaxInt64)

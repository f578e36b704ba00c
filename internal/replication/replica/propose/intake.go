package propose

import (
	"bytes"
	"cmp"
	"math"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/bounds"
	"github.com/tallyhouse/tallyhouse/internal/replication/clock"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/executor"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/room"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
)

const (
	// fullBatchBytes of queued commands are sent without waiting for the pace.
	fullBatchBytes = 8 << 10
	maxBatchBytes  = 32 << 10
)

// intake takes commands from the clients' queue and proposes them in batches, as fast as
// credit and room allow. It refuses those that would take the keys beyond their bound.
type intake struct {
	host   Host
	bounds *bounds.Bounds
	totals *Totals
	leaps  *clock.Leaps
	trace  tracelog.Log

	batchPace, feedReviewEvery time.Duration

	paxos    *paxos.Node
	executor *executor.Executor
	beacons  *beacon.Exchange
	queue    *admit.Queue
	runner   *script.Runner
	flights  *flights
	lookups  *lookups
	yielding yielding
	waiting  waiting
	claiming claiming
	// The latest stamp was read between these times. A pause may have come between.
	stamping struct{ from, to time.Duration }

	// admission is shared with the flights, which hold its allotments.
	admission  *room.Admission
	unsettled  unsettledChanges
	builder    paxos.BatchBuilder
	conflicts  Conflicts
	inHand     command.Decoded // the command that is being admitted
	touches    []command.Touch // scratch
	proposedAt time.Duration
	// outOfCredit means that commands had to wait for credit in this turn.
	outOfCredit bool
	// awaitsMachine means that the next command can be admitted only by a look at the machine,
	// which the executor's worker has. That is left for what lookups cannot take: the question
	// whether a session has room, and a command that is too large to set aside.
	awaitsMachine bool
	// machineRoom is what the machine has been confined to. It is zero while that is its own room.
	machineRoom price.Footprint
	// feedReviewedAt is when the size of the feed of events was last looked at.
	feedReviewedAt time.Duration
}

// propose sends the batches that are due, unless there is an obstacle. It returns when the next is due.
func (in *intake) propose(obstacle health.Reason) (next time.Duration) {
	in.awaitsMachine, in.outOfCredit, in.yielding.postponed = false, false, false
	if obstacle != health.None {
		return never
	}
	defer in.queue.Resume()
	defer in.sendLookups()
	for in.queue.Len() > 0 || in.lookups.next() != nil {
		due := in.batchDueAt()
		if in.host.TurnTime() < due && in.queue.Bytes() < fullBatchBytes {
			return due
		}
		credit := in.credit()
		in.outOfCredit = credit == 0
		if in.lookups.next() == nil && !in.findSender(credit) || !in.mayPropose() {
			return never
		}
		if in.outOfCredit && in.host.TurnTime() < due {
			return due // the bytes that wait are somebody else's
		}
		if more := in.proposeBatch(); !more {
			return never
		}
	}
	return never
}

// batchDueAt is for a batch that is not full. This is the one place where commands are held back
// to gather: all that follows from a batch is sent at once. So a client that is alone never waits.
func (in *intake) batchDueAt() time.Duration {
	if in.flights.awaited == 0 {
		return in.host.TurnTime()
	}
	return in.proposedAt + in.batchPace
}

func (in *intake) sendLookups() {
	if in.lookups.open != nil {
		in.lookups.send(in.beacons.Time.Stamp(in.executor.Summary().Clock))
	}
}

// tendLookups refuses the commands that have come back from their lookup and cannot go on, as clients.tend does in the queue.
func (in *intake) tendLookups(obstacle health.Reason) {
	in.tendYielding(obstacle)
	in.tendWaiting(obstacle)
	for c := in.lookups.next(); c != nil; c = in.lookups.next() {
		if isWaitedOut(obstacle) && !in.lookups.isLate(c) {
			return
		}
		in.refuseLookedUp(c, obstacle)
	}
}

func (in *intake) refuseLookedUp(c *lookup, obstacle health.Reason) {
	in.shed(&c.Command, obstacle)
	in.lookups.take()
}

// shed refuses a command that has left the queue.
func (in *intake) shed(c *admit.Command, obstacle health.Reason) {
	refusal := admit.Overloaded
	if obstacle != health.None {
		refusal = refusals[obstacle]
	}
	in.totals.Shed++
	in.queue.Reply(c.Source, c.Tag, refusal)
}

// credit is the cost of the commands that may be proposed now.
func (in *intake) credit() int {
	if free := in.queue.RequestCredit(); in.queue.InFlight() < maxCostInFlight {
		return free
	}
	return 0
}

// findSender reports whether a command may be added, with that much credit left. If none
// is left, it first gives the turn to a user who holds less than an equal part.
func (in *intake) findSender(credit int) (found bool) {
	return credit > 0 || in.queue.Favour(admit.Holding{Cost: maxCostInFlight, Bytes: math.MaxInt})
}

// regainedCredit reports whether commands that had to wait in this turn need not any more.
func (in *intake) regainedCredit() bool { return in.outOfCredit && in.credit() > 0 }

// mayPropose reports whether there is room for another batch, and a time to give it.
func (in *intake) mayPropose() bool {
	if !in.beacons.Time.KeepsTime(in.host.TurnTime()) {
		return false // as after a pause, until the next beacons are back
	}
	if in.beacons.Time.AwaitsBarrier(in.executor.Summary().Clock, in.host.TurnTime()) {
		return false
	}
	return in.host.LogHasRoom() && in.paxos.CanPropose() && in.unsettled.mayBeginBatch()
}

// stamp returns the cluster's time, which this replica must be keeping, and notes whether it has leapt.
func (in *intake) stamp() command.Time {
	in.stamping.from = in.host.Now()
	stamp := in.beacons.Time.Stamp(in.executor.Summary().Clock)
	in.stamping.to = in.host.Now()
	in.leaps.Look(stamp, in.stamping.from, in.stamping.to)
	return stamp
}

// date gives a command's tries their arrival. Each may have waited in its socket before that was read.
func (in *intake) date(cmd command.Command, arrivedAt time.Duration, stamp command.Time) {
	if !cmd.TakesArrival() {
		return
	}
	for part := range cmd.Parts() {
		doubt := in.stamping.to - in.stamping.from + in.leaps.Since(arrivedAt-part.Lead())
		part.SetDoubtfulArrival(stamp-command.Time(max(0, in.stamping.from-arrivedAt)), doubt)
	}
}

// watchTime sees a leap when it happens, so that it casts no doubt on a command that comes later.
func (in *intake) watchTime() {
	if in.beacons.Time.KeepsTime(in.host.TurnTime()) {
		in.stamp()
	}
}

// proposeBatch fills one batch, first with the commands that are back from their lookup, and then
// as far as the credit goes. It reports false if the next command must wait for those in flight.
func (in *intake) proposeBatch() (more bool) {
	f, stamp := in.flights.take(), in.stamp()
	in.paxos.Begin(&in.builder)
	in.admission.Begin(&f.allotment, stamp, *in.executor.Summary())
	for more = true; more && in.lookups.next() != nil && !in.batchFull(); {
		more = in.addLookedUp(f, in.lookups.next(), stamp)
	}
	// A command that is set aside is in flight at once, and one that is added only with its batch.
	mostInFlight := in.queue.InFlight() + in.credit()
	for more && in.queue.Len() > 0 && !in.batchFull() {
		if found := in.findSender(mostInFlight - in.queue.InFlight() - f.cost); !found {
			break
		}
		more = in.addRun(f, stamp, mostInFlight)
	}
	in.admission.End()
	if in.builder.Len() == 0 {
		in.flights.recycle(f)
		return more
	}
	in.proposedAt = in.host.TurnTime()
	batch := in.paxos.Propose(&in.builder, int64(stamp))
	in.flights.launch(f, batch)
	in.noteProposed(batch)
	return more
}

func (in *intake) noteProposed(batch *paxos.Batch) {
	in.unsettled.proposed(batch.Position)
	in.admission.Accounts().Proposed(batch.Position)
}

func (in *intake) batchFull() bool {
	return in.builder.Len() == paxos.MaxBatchCommands || in.builder.Bytes() >= min(maxBatchBytes, in.bounds.LaneBytes/4) ||
		in.unsettled.batchFull()
}

// admit adds a command to the batch, refuses it or sets it aside. It reports false if the command must wait.
func (in *intake) admit(f *flight, c *admit.Command) bool {
	if d, held := in.unsettled.holdBack(&in.inHand); held {
		return in.follow(d, f, c)
	}
	decide := func() room.Decision { return in.admission.Admit(&in.inHand) }
	d := in.guarded(decide)
	if d.NeedsFinding && in.lookups.add(*c) {
		in.trace.Print("set a command aside to look up its keys")
		return true
	}
	if d.Unsure && in.consult() {
		d = in.guarded(decide)
	}
	if in.putsOff(d, c) {
		return true
	}
	if in.needsProbe(d, c) {
		in.admission.Retract(d)
		if !in.hasRoomToWait(c) {
			return false
		}
		in.probe(f, in.await(c, room.Ticket{}))
		return true
	}
	return in.follow(d, f, c)
}

// addLookedUp is take for a command that was set aside.
func (in *intake) addLookedUp(f *flight, c *lookup, stamp command.Time) bool {
	switch {
	case in.lookups.isLate(c):
		in.refuseLookedUp(c, health.None)
		return true
	case c.ReservesLate(stamp):
		in.queue.Reply(c.Source, c.Tag, command.HeldUp)
	case !c.waited && in.waiting.holdsBack(c.Source):
		w := in.await(&c.Command, room.Ticket{Wait: in.admission.WaitFound(c.Body, c.finding)})
		if w.ticket.Wait == nil && c.finding.Lacks() {
			in.probe(f, w)
		}
	case command.Command(c.Body).HasCall():
		in.run(&c.Command)
	default:
		d := in.admitFound(c)
		if !c.waited && in.putsOff(d, &c.Command) {
			break
		}
		if !c.probed && in.needsProbe(d, &c.Command) && in.keepsItsPlace(c) {
			in.admission.Retract(d)
			in.probe(f, in.await(&c.Command, room.Ticket{}))
			break
		}
		if !in.follow(d, f, &c.Command) {
			return false
		}
	}
	in.lookups.take()
	return true
}

func (in *intake) admitFound(c *lookup) room.Decision {
	in.inHand.Decode(c.Body)
	if d, held := in.unsettled.holdBack(&in.inHand); held {
		return d
	}
	decide := func() room.Decision { return in.admission.AdmitFound(&in.inHand, c.finding, c.ticket) }
	d := in.guarded(decide)
	if d.Unsure && in.consult() {
		d = in.guarded(decide)
	}
	return d
}

// guarded refuses a command if the admission finds the machine's memory damaged.
func (in *intake) guarded(decide func() room.Decision) (d room.Decision) {
	if !in.admission.Consulting() {
		return decide()
	}
	if sound := in.executor.Guard(func() { d = decide() }); !sound {
		return room.Decision{Refusal: replyLoading}
	}
	return d
}

// consult lends the machine to the admission, if the executor's worker can spare it.
func (in *intake) consult() bool {
	m := in.executor.Borrow()
	if m != nil {
		in.admission.Consult(m.Finder())
	}
	return m != nil
}

// run hands a command with a call in it to the runner of scripts.
func (in *intake) run(c *admit.Command) {
	now := in.host.TurnTime()
	in.runner.Add(script.Request{Command: c.Body, Source: c.Source, Tag: c.Tag, At: now, Age: now - c.ArrivedAt, Deadline: c.Deadline, Date: c.Date, Caller: c.For})
	in.queue.Served(c.Cost)
}

// follow does what the admission has decided, and reports false if the command must wait.
func (in *intake) follow(d room.Decision, f *flight, c *admit.Command) bool {
	from := originOf(c)
	switch {
	case d.Unsure:
		in.trace.Print("waited to look at the machine")
		in.awaitsMachine = true
		return false
	case d.Refusal.NeedsRunner() && !command.Command(c.Body).IsCommit():
		in.flights.passToRunner(c.Body, &from, c.Tag)
		in.queue.Served(c.Cost)
	case d.Refusal != nil:
		in.countRefusal(d.Refusal)
		in.queue.Reply(c.Source, c.Tag, d.Refusal)
		in.queue.Served(c.Cost)
		from.source = nil
	case d.Propose == nil:
		return false
	}
	if d.Propose != nil {
		weight := in.conflicts.Add(&in.builder, d.Propose, in.decodeProposal(d.Propose))
		in.unsettled.fillingBytes += max(weight, d.GrowthBytes)
		f.add(from, c.Tag, c.Cost)
	}
	return true
}

// decodeProposal does nothing unless the admission has put another command in place of the one in hand.
func (in *intake) decodeProposal(proposal command.Command) *command.Decoded {
	if bare := claim.Bare(proposal); !bytes.Equal(bare, in.inHand.Command) {
		in.inHand.Decode(bare)
	}
	return &in.inHand
}

// countRefusal leaves out a tenant's share, or one tenant could set off the alerts of the whole cluster.
func (in *intake) countRefusal(refusal command.Reply) {
	if refusal.IsForShare() {
		return
	}
	switch refusal.Code() {
	case command.CodeOOM:
		in.totals.OOM++
	case command.CodeTryAgain:
		in.totals.Shed++
	}
}

// confine keeps new keys, and unsettled batches, within the room that every replica has.
func (in *intake) confine(epoch uint64) {
	room := in.beacons.Rooms.Least(in.bounds.RoomIn(epoch))
	in.admission.Confine(room)
	in.paxos.NarrowLane(in.bounds.LaneBytesWithin(room, in.host.Voters()))
	if in.bounds.ArePlanned() {
		in.unsettled.limit(in.bounds.LaneAddedBytesWithin(room, in.host.Voters()))
	}
	if room != cmp.Or(in.machineRoom, in.bounds.Machine.Room()) {
		in.machineRoom = room
		in.executor.Do(func(m *quota.Machine) { m.Confine(room) }, nil)
	}
}

// forgetSettled frees the room that was kept for batches which are now in the base.
func (in *intake) forgetSettled() {
	through := in.paxos.Settled()
	in.unsettled.settle(through)
	in.settleClaims(through)
}

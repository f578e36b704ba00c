package propose

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/room"
)

// A command that needs more of its tenant's share than this replica has claimed waits for that claim.
// It leaves the lookups meanwhile, and so do the later commands of a connection that relies on order,
// so that nobody else waits. They come back by way of the lookups, and then have their one try.
const (
	// waitingPoll is how often it is asked whether they may go on.
	waitingPoll = time.Millisecond
	// A command waits for LongestWait and waitingTrips round trips at most. That outlasts a change of
	// coordinator, but not the claims of a replica that has died, which would hold up its connection for seconds.
	LongestWait  = 500 * time.Millisecond
	waitingTrips = 8
)

// waiting has the commands that wait, oldest first. Their memory counts as the lookups'.
type waiting struct {
	commands []waitingCommand
	// leading counts, by source, those that the source's later commands must not pass.
	leading  map[*admit.Source]int
	polledAt time.Duration
}

type waitingCommand struct {
	admit.Command
	// ticket is empty for a command that only keeps its place.
	ticket room.Ticket
	since  time.Duration
	probes *probes
}

func (w *waiting) holdsBack(s *admit.Source) bool { return len(w.commands) > 0 && w.leading[s] > 0 }

// due is when to look at them.
func (w *waiting) due() time.Duration {
	if len(w.commands) == 0 {
		return never
	}
	return w.polledAt + waitingPoll
}

// putsOff has the command that was judged last wait, if that may help, and there is room for it.
func (in *intake) putsOff(d room.Decision, c *admit.Command) bool {
	if d.Refusal == nil || !d.NeedsClaim || in.lookups.bytes > in.bounds.LookupBytes()/2 {
		return false
	}
	wait := in.admission.Wait()
	if wait != nil {
		in.await(c, room.Ticket{Wait: wait})
	}
	return wait != nil
}

// waitsUntil leaves a quarter of the caller's patience for the command itself.
func (in *intake) waitsUntil(c *admit.Command) time.Duration {
	deadline := in.queue.Extend(in.host.TurnTime(), c.Source, c.Deadline)
	return deadline - min(deadline-c.ArrivedAt, time.Second)/4
}

func (in *intake) await(c *admit.Command, ticket room.Ticket) *waitingCommand {
	w := waitingCommand{Command: *c, ticket: ticket, since: in.host.TurnTime()}
	w.Body = slices.Clone(w.Body)
	in.waiting.commands = append(in.waiting.commands, w)
	in.countWaiting(&w, +1)
	return &in.waiting.commands[len(in.waiting.commands)-1]
}

func (in *intake) countWaiting(w *waitingCommand, sign int) {
	in.lookups.bytes += sign * (len(w.Body) + lookupOverheadBytes)
	if in.waiting.leading == nil {
		in.waiting.leading = map[*admit.Source]int{}
	}
	if leading := in.waiting.leading; w.leads() {
		if leading[w.Source] += sign; leading[w.Source] == 0 {
			delete(leading, w.Source)
		}
	}
}

func (w *waitingCommand) leads() bool { return leads(w.Body) }

// tendWaiting sends on the commands whose wait is over, and refuses those that cannot go on.
func (in *intake) tendWaiting(obstacle health.Reason) {
	all := &in.waiting
	if len(all.commands) == 0 || isWaitedOut(obstacle) && in.host.TurnTime() < all.due() {
		return
	}
	all.polledAt = in.host.TurnTime()
	// A source's commands must come back in order, and not before those that have yet to join them.
	stays := map[*admit.Source]bool{}
	for i := range all.commands {
		source := all.commands[i].Source
		stays[source] = in.lookups.holdsBack(source)
	}
	machine := in.executor.Summary()
	book := in.admission.Book(machine, in.beacons.Time.Estimate(machine.Clock))
	longest := LongestWait + waitingTrips*in.paxos.Distance()
	isOver := func(w *waitingCommand) bool {
		return w.ticket.Wait == nil || book.IsOver(w.ticket.Wait) || in.host.TurnTime() >= w.since+longest
	}
	all.commands = slices.DeleteFunc(all.commands, func(w waitingCommand) (gone bool) {
		switch {
		case !isWaitedOut(obstacle) || in.lookups.isLate(&lookup{Command: w.Command}):
			in.countWaiting(&w, -1)
			in.admission.Withdraw(w.ticket)
			in.shed(&w.Command, obstacle)
			return true
		case w.probes.areAwaited():
		case obstacle == health.None && !stays[w.Source] && (isOver(&w) || in.host.TurnTime() >= in.waitsUntil(&w.Command)) && in.comeBack(&w):
			return true
		}
		stays[w.Source] = stays[w.Source] || w.leads()
		return false
	})
}

// comeBack puts a command in the lookups again, and reports whether there was room.
func (in *intake) comeBack(w *waitingCommand) bool {
	if in.countWaiting(w, -1); !in.lookups.add(w.Command) {
		in.countWaiting(w, +1)
		return false
	}
	c := in.lookups.newest()
	c.waited, c.probed, c.ticket = true, w.probes != nil, w.ticket
	return true
}

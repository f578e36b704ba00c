package quota

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/replies"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// ahead runs commands on accounts side by side, before the Applier's loop. Lanes run the first so many of each
// customer's: those that are sure to run. The loop then takes their replies in order, and runs all the rest. docs/internals/lanes.md has more.
type ahead struct {
	store    *store.Store
	sessions *replies.Sessions
	sweeper  *store.Sweeper
	crew     capacity.Crew
	lanes    []*lane
	runLane  func(i int)
	// ran counts all the commands that have run ahead.
	ran uint64
	// Of the latest commands, so many of all have been on accounts. The older ones count less and less.
	onAccounts, ofAll int

	// tickets go by the places of the commands in hand, as far as those have been dealt.
	tickets   []ticket
	timings   []txn.Timing // by batch
	loads     []int
	foresight replies.Foresight
	// doubted have a command that may or may not run, so their later ones must wait for the loop.
	doubted customers
	burst   prefetch.Burst
}

// ticket is what the loop needs to know of a command. Its lane is nil unless it has been made a task there, or left out.
type ticket struct {
	lane *lane
	task int32
	// leftOut of that lane means that it will not run, and that task is the lane's next.
	leftOut   bool
	numbered  bool
	numbering command.Numbering
	after     command.Predecessors
}

func (t *ticket) body() command.Command { return t.lane.tasks[t.task].body() }

// customers is a set that may have others besides those that were added.
type customers struct {
	any  bool
	bits [16]uint64
}

func (cs *customers) add(customer []byte) {
	word, bit := cs.placeOf(customer)
	cs.any = true
	*word |= bit
}

func (cs *customers) mayHave(customer []byte) bool {
	if !cs.any {
		return false
	}
	word, bit := cs.placeOf(customer)
	return *word&bit != 0
}

func (cs *customers) placeOf(customer []byte) (word *uint64, bit uint64) {
	hash := table.CheckOfBytes(customer)
	return &cs.bits[hash/64%uint32(len(cs.bits))], 1 << (hash % 64)
}

// sweepingLoad is about as many commands as a page of sweeping takes.
const sweepingLoad = 32

func (h *ahead) init(a *Applier) {
	if len(a.store.Lanes.All) == 0 || a.store.Config.Crew == nil {
		return
	}
	*h = ahead{store: a.store, sessions: a.sessions, sweeper: a.sweeper, crew: a.store.Config.Crew, onAccounts: 1, ofAll: 1}
	for i, s := range a.store.Lanes.All {
		h.lanes = append(h.lanes, newLane(s, a.sweeper.Lane(i)))
	}
	h.loads = make([]int, len(h.lanes))
	h.runLane = func(i int) { h.lanes[i].runGuarded() }
}

// run returns when every lane has stopped.
func (h *ahead) run(batches []Batch) {
	if h.crew == nil {
		return
	}
	pays := h.pays(batches)
	h.sweeper.ExpectApart(pays)
	if !pays {
		return
	}
	h.deal(batches)
	for i, l := range h.lanes {
		h.loads[i] = len(l.tasks)
		if l.sweeper.Owes() {
			h.loads[i] += sweepingLoad
		}
	}
	h.crew.Run(h.loads, h.runLane)
	for _, l := range h.lanes {
		l.expectResults()
	}
	h.sweeper.Rejoin()
}

// pays goes by the latest commands, since to count those on accounts would cost every other.
func (h *ahead) pays(batches []Batch) bool {
	commands := 0
	for b := range batches {
		commands += len(batches[b].Commands)
	}
	return commands > 0 && h.onAccounts > 0 && h.crew.Pays((commands*h.onAccounts+h.ofAll-1)/h.ofAll)
}

// deal changes no state. It ends at a command that may change a tier.
func (h *ahead) deal(batches []Batch) {
	h.foresight.Begin(h.sessions, h.store.Clock)
	h.doubted = customers{}
	h.timings = h.timings[:0]
	for b := range batches {
		h.timings = append(h.timings, batches[b].Timing)
	}
	h.expectHeads(batches[0].Commands)
	for b := range batches {
		if b+1 < len(batches) {
			h.expectHeads(batches[b+1].Commands)
		}
		for _, c := range batches[b].Commands {
			if mayGoOn := h.dealOne(c, &h.timings[b]); !mayGoOn {
				return
			}
		}
	}
}

// expectHeads asks for the bytes that mostly have a command's numbering and its customer.
func (h *ahead) expectHeads(commands []command.Command) {
	const headBytes = 48
	for _, c := range commands {
		h.burst.AddEnds(c[:min(len(c), headBytes)])
	}
	h.burst.Fetch()
}

func (h *ahead) dealOne(c command.Command, timing *txn.Timing) (mayGoOn bool) {
	logged := c
	c = claim.Bare(c)
	h.tickets = slices.Grow(h.tickets, 1)[:len(h.tickets)+1]
	t := &h.tickets[len(h.tickets)-1]
	t.numbered = c.Kind() == command.KindNumbered
	if t.numbered {
		r := command.NewReader(c)
		t.after = r.Numbering(&t.numbering)
		c = r.Rest()
	}
	if c.Kind() == command.KindAccount {
		h.dealAccount(t, task{logged, timing, int32(len(logged) - len(c)), t.numbered})
	} else if t.numbered {
		h.foresight.Note(&t.numbering)
	}
	return c.Kind() != command.KindPlan
}

func (h *ahead) dealAccount(t *ticket, k task) {
	customer := command.CustomerOf(k.body())
	i, forecast := h.store.Lanes.Index(customer), replies.WillRun
	switch {
	case k.timing.Perishable || h.doubted.mayHave(customer) || !h.store.Place.Serves(customer):
		forecast = replies.MayRun
		if t.numbered {
			h.foresight.Note(&t.numbering)
		}
	case t.numbered:
		forecast = h.foresight.Foresee(&t.numbering, t.after, k.timing.RunsAt(), i)
	}
	switch forecast {
	case replies.WillRun:
		l := h.lanes[i]
		t.lane, t.task = l, int32(len(l.tasks))
		l.tasks = append(l.tasks, k)
	case replies.WillNotRun:
		t.lane, t.task, t.leftOut = h.lanes[i], int32(len(h.lanes[i].tasks)), true
	case replies.MayRun:
		h.doubted.add(customer)
	}
}

// expectOutcomes asks for the memory in which the sessions will keep so many.
func (h *ahead) expectOutcomes(commands int) {
	if len(h.tickets) > 0 {
		h.sessions.ExpectLogs(&h.burst, commands)
		h.burst.Fetch()
	}
}

// ticketReached takes a command's place among those in hand. It returns nil unless that has run ahead, or has been left out and overtaken.
func (h *ahead) ticketReached(place int) *ticket {
	if place < len(h.tickets) {
		if t := &h.tickets[place]; t.lane != nil && int(t.task) < len(t.lane.results) {
			return t
		}
	}
	return nil
}

// end follows the loop over so many commands.
func (h *ahead) end(commands int) {
	const remembered = 4096
	if len(h.tickets) > 0 {
		clear(h.tickets)
		h.tickets = h.tickets[:0]
		for _, l := range h.lanes {
			h.ran += uint64(len(l.results))
			h.onAccounts += len(l.results)
			l.end()
		}
	}
	h.ofAll += commands
	if h.ofAll > remembered {
		h.onAccounts /= 2
		h.ofAll /= 2
	}
}

package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/replies"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
)

// ahead runs commands on accounts side by side, before the Applier's loop. Each lane runs the first so many of its
// own: those that are sure to run. The loop then judges every command as ever, and where it would run one of those,
// it takes the reply. If it leaves any untaken, the machine fails. docs/internals/lanes.md has more.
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
	burst     prefetch.Burst
}

// ticket names the task of a command. Its lane is nil if it has none.
type ticket struct {
	lane *lane
	task int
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
	return h.onAccounts > 0 && h.crew.Pays((commands*h.onAccounts+h.ofAll-1)/h.ofAll)
}

// deal changes no state. It ends at a command that may change a tier.
func (h *ahead) deal(batches []Batch) {
	h.foresight.Begin(h.sessions, h.store.Clock)
	h.timings = h.timings[:0]
	for b := range batches {
		h.timings = append(h.timings, batches[b].Timing)
		for _, c := range batches[b].Commands {
			h.burst.AddBytes(c[:min(len(c), headBytes)])
		}
		h.burst.Fetch()
	}
	for b := range batches {
		for _, c := range batches[b].Commands {
			if mayGoOn := h.dealOne(c, &h.timings[b]); !mayGoOn {
				return
			}
		}
	}
}

// headBytes of a command mostly have its numbering and its customer.
const headBytes = 48

func (h *ahead) dealOne(c command.Command, timing *txn.Timing) (mayGoOn bool) {
	sure := !timing.Perishable
	if c.Kind() == command.KindConditional {
		var conditions claim.Conditions
		conditions, c = claim.Unwrap(c)
		sure = sure && conditions.IsInTime(h.store.Clock) && !conditions.Relies()
	}
	var n command.Numbering
	var after command.Predecessors
	r := command.NewReader(c)
	numbered := r.Kind() == command.KindNumbered
	if numbered {
		after = r.Numbering(&n)
	}
	if r.Kind() == command.KindPlan {
		return false
	}

	var l *lane
	body, i := command.Command(r.Rest()), 0
	if r.Kind() == command.KindAccount {
		customer := command.CustomerOf(body)
		i = h.store.Lanes.Index(customer)
		l = h.lanes[i]
		sure = sure && !l.closed && h.store.Place.Serves(customer)
	}
	switch {
	case !numbered:
	case l != nil && sure:
		sure = h.foresight.WillRun(&n, after, timing.RunsAt(), i)
	default:
		h.foresight.Note(&n)
	}

	var t ticket
	if l != nil && sure {
		t = ticket{l, len(l.tasks)}
		l.tasks = append(l.tasks, task{body, timing, numbered})
	} else if l != nil {
		l.closed = true
	}
	h.tickets = append(h.tickets, t)
	return true
}

// laneThatRan must be told the place of each command on an account. It returns nil unless that has run ahead.
func (h *ahead) laneThatRan(place int) *lane {
	h.onAccounts++
	if place >= len(h.tickets) {
		return nil
	}
	t := h.tickets[place]
	if t.lane == nil || t.task >= len(t.lane.results) {
		return nil
	}
	return t.lane
}

// end follows the loop over so many commands.
func (h *ahead) end(commands int) {
	const remembered = 4096
	h.ofAll += commands
	if h.ofAll > remembered {
		h.onAccounts /= 2
		h.ofAll /= 2
	}
	if len(h.tickets) == 0 {
		return
	}
	h.tickets = h.tickets[:0]
	for _, l := range h.lanes {
		h.ran += uint64(l.end())
	}
}

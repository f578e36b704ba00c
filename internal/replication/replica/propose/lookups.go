package propose

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/replication/bounds"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/executor"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/room"
)

// lookups holds the commands that can be admitted only after a look at their keys: those of a
// tenant at its limit, or of a full store. The executor takes that look between its other tasks,
// even if it is idle, since everybody needs the loop. Meanwhile the commands have left the queue,
// so that nobody else waits behind them.
//
//	queue ─▶ set aside ─▶ executor: Machine.Find ─▶ found ─▶ proposed or refused
//
// They keep their order, and count as in flight, against their user's credit and the room for
// new keys. So a flood that is refused is held back just as one that is admitted.
type lookups struct {
	host      Host
	bounds    *bounds.Bounds
	executor  *executor.Executor
	queue     *admit.Queue
	admission *room.Admission

	// groups are oldest first. Only the last may be open.
	groups []*lookupGroup
	open   *lookupGroup
	bytes  int
	// spare groups have no more memory together than may be in use.
	spare      []*lookupGroup
	spareBytes int
	// ahead counts, by source, the commands here that the source's later ones must not pass.
	ahead map[*admit.Source]int
	// chained counts the copies of each chained command here. Its followers must not pass it either, or their chain would break.
	chained map[chainedNumber]int
}

type chainedNumber struct {
	session command.SessionID
	number  uint64
}

// lookupGroup is the commands that were set aside in one turn, and are one task for the executor.
type lookupGroup struct {
	commands []lookup
	// taken is how many of them have been put in a batch or refused.
	taken int
	// The commands' bodies and findings lie in these.
	bodies   []byte
	findings room.Finding
	found    bool
}

type lookup struct {
	admit.Command
	reserved price.Footprint
	finding  room.Finding
	// waited means that it has been among those that wait for room, and ticket is what it has brought from there.
	waited bool
	ticket room.Ticket
	// probed means that this replica has all the writes to its keys that were acknowledged before it came.
	probed bool
}

// lookupOverheadBytes is what a command takes here besides its body.
const lookupOverheadBytes = 128

// leads reports whether the later commands of a source must stay behind this one. An edge or
// a Go client, which numbers its writes, relies on no order but that of its chains. So a tenant holds up no other that shares its edge.
func leads(cmd command.Command) bool { return cmd.Kind() != command.KindNumbered || cmd.IsCommit() }

// holdsBack reports whether a source's next command must be set aside too, to keep its place.
func (l *lookups) holdsBack(s *admit.Source) bool { return len(l.groups) > 0 && l.ahead[s] > 0 }

// hasPredecessorOf reports whether a command must be set aside too, since it follows one that is here.
func (l *lookups) hasPredecessorOf(c *command.Decoded) bool {
	if len(l.chained) == 0 {
		return false
	}
	for distance := range c.Predecessors.Distances {
		if l.chained[chainedNumber{c.Numbering.Session, c.Numbering.Number - distance}] > 0 {
			return true
		}
	}
	return false
}

// add copies a command, or reports that there is no room for it.
func (l *lookups) add(c admit.Command) bool {
	cmd, bytes := command.Command(c.Body), len(c.Body)+lookupOverheadBytes
	if l.bytes+bytes > l.bounds.LookupBytes() {
		return false
	}
	var reserved price.Footprint
	if !cmd.HasCall() {
		var ok bool
		if reserved, ok = l.admission.Reserve(cmd); !ok {
			return false
		}
	}
	g := l.openGroup()
	g.bodies = append(g.bodies, cmd...)
	c.Body = g.bodies[len(g.bodies)-len(cmd):]
	g.commands = append(g.commands, lookup{Command: c, reserved: reserved})
	l.count(&c, +1)
	return true
}

// newest is the command that was added last.
func (l *lookups) newest() *lookup { return &l.open.commands[len(l.open.commands)-1] }

func (l *lookups) openGroup() *lookupGroup {
	if l.open == nil {
		l.open = l.emptyGroup()
		l.groups = append(l.groups, l.open)
	}
	return l.open
}

func (l *lookups) emptyGroup() *lookupGroup {
	last := len(l.spare) - 1
	if last < 0 {
		return new(lookupGroup)
	}
	g := l.spare[last]
	l.spare[last], l.spare, l.spareBytes = nil, l.spare[:last], l.spareBytes-g.memoryBytes()
	return g
}

func (l *lookups) recycle(g *lookupGroup) {
	if bytes := l.spareBytes + g.memoryBytes(); bytes <= l.bounds.LookupBytes() {
		clear(g.commands)
		*g = lookupGroup{commands: g.commands[:0], bodies: g.bodies[:0], findings: g.findings[:0]}
		l.spare, l.spareBytes = append(l.spare, g), bytes
	}
}

func (g *lookupGroup) memoryBytes() int {
	return cap(g.commands)*lookupOverheadBytes + cap(g.bodies) + g.findings.Bytes()
}

func (l *lookups) count(c *admit.Command, sign int) {
	l.bytes += sign * (len(c.Body) + lookupOverheadBytes)
	l.queue.Fly(sign * c.Cost)
	c.Holding.Cost += sign * c.Cost
	if leads(c.Body) {
		addToCount(l.ahead, c.Source, sign)
	}
	if n, _, _ := command.Command(c.Body).Numbering(); n.Chained {
		addToCount(l.chained, chainedNumber{n.Session, n.Number}, sign)
	}
}

func addToCount[K comparable](counts map[K]int, key K, more int) {
	if counts[key] += more; counts[key] == 0 {
		delete(counts, key)
	}
}

// send gives the executor the open group.
func (l *lookups) send(stamp command.Time) {
	g := l.open
	l.open = nil
	l.executor.Do(func(m *quota.Machine) { g.find(m, stamp) }, func() { g.found = true })
}

// find runs on the executor's worker.
func (g *lookupGroup) find(m *quota.Machine, stamp command.Time) {
	var bodies [64]command.Command
	for some := range slices.Chunk(g.commands, len(bodies)) {
		for i := range some {
			bodies[i] = some[i].Body
		}
		g.findings = m.FindEach(g.findings, bodies[:len(some)], stamp, func(i int, f room.Finding) { some[i].finding = f })
	}
}

// next returns the oldest command if it has its finding, and otherwise nil.
func (l *lookups) next() *lookup {
	if len(l.groups) == 0 || !l.groups[0].found {
		return nil
	}
	g := l.groups[0]
	return &g.commands[g.taken]
}

// take removes the command that next returns.
func (l *lookups) take() {
	g, c := l.groups[0], l.next()
	l.admission.Unreserve(c.reserved)
	l.admission.Withdraw(c.ticket)
	l.count(&c.Command, -1)
	if g.taken++; g.taken == len(g.commands) {
		l.groups[0], l.groups = nil, l.groups[1:]
		l.recycle(g)
	}
}

// isLate reports whether the command's caller has stopped waiting.
func (l *lookups) isLate(c *lookup) bool {
	return c.Source.Closed() || l.host.TurnTime() > l.queue.Extend(l.host.TurnTime(), c.Source, c.Deadline)
}

package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos/cstruct"
	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// oracle checks the promises of Generalized Paxos: learned histories hold only
// proposed commands, only grow, and are pairwise compatible. A barrier
// conflicts with everything, so it is enough to compare era by era.
type oracle struct {
	w *world
	// submitted holds every command that a replica was given, and appliedAt
	// when its last attempt was first applied, both by identity. A copy with
	// the same number is no new attempt: it is answered from the record, or
	// refused like the first. One in a new session follows only a refusal.
	submitted    map[string]bool
	appliedAt    map[string]time.Duration
	attempts     map[attempt]bool
	acknowledged map[acknowledgement]bool
	// origins has the identities of the commands that each commit was made of.
	origins  map[string][]string
	commands map[place]*proposal
	// byLane has the same, in the order in which they were proposed.
	byLane map[paxos.LaneID][]*proposal
	// eras is by the base at which each begins.
	eras    map[uint64]*era
	digests map[uint64]uint64
	// captures holds what a learner had learned when it began each checkpoint.
	captures map[uint64]learner
	// learners includes those of dead processes: they may have answered.
	learners []*learner
	times    times
	// timeAgreed is set by the first barrier with a stamp.
	timeAgreed bool
	// reigns has the formats that have been in force, oldest first.
	reigns []reign
	// bornAt is the base at which a child has left its parent.
	bornAt uint64
}

// attempt is what the copies of a numbered command have in common.
type attempt struct {
	session command.SessionID
	number  uint64
	inner   string
}

// place is where a command was proposed.
type place struct {
	lane     paxos.LaneID
	position uint64
	index    int
}

type proposal struct {
	place
	command.Command
	// era is the one in which it was learned.
	era uint64
	// time is when it ran.
	time command.Time
}

func (c *proposal) String() string {
	if c.Kind() == command.KindResizeFeed {
		return fmt.Sprintf("%v/%d/%d:resize(%x)", c.lane, c.position, c.index, []byte(c.Command))
	} else if c.Kind() == command.KindClaims {
		return fmt.Sprintf("%v/%d/%d:claims(%x)", c.lane, c.position, c.index, []byte(c.Command))
	}
	return fmt.Sprintf("%v/%d/%d:%v", c.lane, c.position, c.index, c.Command)
}

// era is the whole history between two barriers.
type era struct {
	history cstruct.History[*proposal]
	end     uint64
	barrier paxos.Barrier
}

func newOracle(w *world) *oracle {
	return &oracle{
		w: w, submitted: map[string]bool{}, appliedAt: map[string]time.Duration{}, attempts: map[attempt]bool{},
		commands: map[place]*proposal{}, eras: map[uint64]*era{}, digests: map[uint64]uint64{}, captures: map[uint64]learner{},
		byLane: map[paxos.LaneID][]*proposal{}, times: newTimes(), acknowledged: map[acknowledgement]bool{}, origins: map[string][]string{},
	}
}

// identity is the same for a command and for every copy that is sent for it.
func identity(c command.Command) string {
	_, inner, _ := c.Numbering()
	return string(inner.WithoutArrival().Strict())
}

func history(commands []*proposal) cstruct.History[*proposal] {
	return cstruct.New(func(a, b *proposal) bool { return conflicts(a.Command, b.Command) }, commands...)
}

// checkLaneOrder takes a command that nobody had applied. Edges rely on no later rival in its lane having overtaken it.
func (o *oracle) checkLaneOrder(c *proposal) {
	lane := o.byLane[c.lane]
	at := len(lane)
	for ; at > 0 && cmp.Or(cmp.Compare(lane[at-1].position, c.position), lane[at-1].index-c.index) > 0; at-- {
		if conflicts(lane[at-1].Command, c.Command) {
			o.w.failf("%v has overtaken %v in their lane", lane[at-1], c)
		}
	}
	o.byLane[c.lane] = slices.Insert(lane, at, c)
}

// learner is the observer that holds one Node to what the others have learned.
type learner struct {
	*oracle
	id int
	// learned is what it has applied since the barrier at base eraStart.
	eraStart uint64
	learned  []*proposal
}

func (o *oracle) newLearner(id int) *learner {
	l := &learner{oracle: o, id: id}
	o.learners = append(o.learners, l)
	return l
}

func (l *learner) resumed(base uint64) {
	captured := l.captures[base]
	l.eraStart, l.learned = captured.eraStart, slices.Clone(captured.learned)
}

func (l *learner) cutting(base uint64) {
	l.captures[base] = learner{eraStart: l.eraStart, learned: slices.Clone(l.learned)}
}

func (l *learner) applying(chosen paxos.Chosen, fast bool) {
	b := chosen.Batch
	for i := range chosen.Commands.All() {
		at := place{b.Lane, b.Position, i}
		c := l.commands[at]
		if c == nil {
			c = &proposal{at, slices.Clone(claim.Bare(b.Command(i))), l.eraStart, command.Time(chosen.Time)}
			l.commands[at] = c
			l.firstApplied(c)
			l.checkLaneOrder(c)
			l.checkStamp(command.Time(b.Stamp))
			if !c.Kind().IsUpkeep() { // which has no keys, and does the same at any time
				l.checkTime(c, b)
			}
		}
		if c.time != command.Time(chosen.Time) {
			l.w.failf("replica %d ran %v %v later than another did", l.id, c, time.Duration(command.Time(chosen.Time)-c.time))
		}
		if l.w.trace != nil {
			l.w.tracef("replica %d applies %v fast=%v", l.id, c, fast)
		}
		if c.era != l.eraStart || string(c.Command) != string(claim.Bare(b.Command(i))) {
			l.w.failf("replica %d learned %v after barrier %d, and another learned %v after barrier %d",
				l.id, b.Command(i), l.eraStart, c, c.era)
		}
		l.learned = append(l.learned, c)
	}
	if fast {
		l.w.reached["learned by the fast path"]++
	}
}

func (o *oracle) firstApplied(c *proposal) {
	if c.Kind() == command.KindClaims {
		o.checkClaims(c)
	}
	if c.Kind().IsUpkeep() {
		return
	}
	if c.IsAcknowledgement() {
		o.checkAcknowledgement(c)
		return
	}
	if c.IsWithdrawal() {
		o.w.reached["withdrew a command that was in doubt"]++
		return
	}
	if c.IsCommit() {
		o.firstAppliedCommit(c)
		return
	}
	id := identity(c.Command)
	if !o.submitted[id] {
		o.w.failf("%v was learned, and nobody had proposed it", c)
	}
	for range c.Predecessors {
		o.w.reached["applied a command that named a predecessor"]++
	}
	if n, inner, numbered := c.Numbering(); numbered && !n.Chained { // any copy of a chained one may be the one that runs
		a := attempt{n.Session, n.Number, string(inner)}
		if o.attempts[a] {
			o.w.reached["applied a second copy of a numbered command"]++
			return
		}
		o.attempts[a] = true
	}
	o.appliedAt[id] = o.w.now
}

// acknowledgement says that a client has had the replies up to a number.
type acknowledgement struct {
	session command.SessionID
	acked   uint64
}

// noteSent keeps the acknowledgement that a client has put on a command.
func (o *oracle) noteSent(c command.Command) {
	if op, _ := c.Op(); op.CopiesPlan() || op.IsOnTier() && string(op.Key) == command.AllTiers { // which a router makes up
		o.submitted[identity(c)] = true
	}
	if n, _, numbered := c.Numbering(); numbered {
		o.acknowledged[acknowledgement{n.Session, n.Acked}] = true
	}
}

// checkAcknowledgement lets a replica make up a command, but not what it says: one
// that acknowledged too much would throw away a reply that a retry still needs.
func (o *oracle) checkAcknowledgement(c *proposal) {
	o.w.reached["passed on a refused command's acknowledgement"]++
	if n, _, _ := c.Numbering(); !o.acknowledged[acknowledgement{n.Session, n.Acked}] {
		o.w.failf("%v was learned, and no client had acknowledged that", c)
	}
}

// checkStamp requires that no wild clock has had its way. The judge cannot see
// that, since the commands' lifetimes are shorter than its tolerance.
func (o *oracle) checkStamp(stamp command.Time) {
	if at := time.Duration(stamp - epoch); at < -clockTolerance {
		o.w.failf("a batch is stamped %v", at)
	}
	o.checkNotAhead(stamp)
}

// checkNotAhead holds the cluster's time to what a majority of the clocks have shown.
func (o *oracle) checkNotAhead(stamp command.Time) {
	if lead := time.Duration(stamp-o.w.trueTime()) - o.w.leap; lead > o.w.allowedLead() {
		o.w.failf("a stamp is %v ahead of a majority of the clocks", lead)
	} else if o.w.leap != 0 {
		o.w.leeway.leapt = max(o.w.leeway.leapt, lead+o.w.leap)
	}
}

func (l *learner) passed(base uint64, barrier paxos.Barrier) {
	l.w.tracef("replica %d passes barrier %d", l.id, base)
	l.noteFormat(base, barrier.Format)
	if barrier.Stamp != 0 {
		l.checkNotAhead(command.Time(barrier.Stamp))
		l.timeAgreed = true
	}
	mine := &era{l.history(), base, barrier}
	switch theirs := l.eras[l.eraStart]; {
	case theirs == nil:
		l.eras[l.eraStart] = mine
	case theirs.end != base || theirs.barrier != barrier || !theirs.history.Equal(mine.history):
		l.w.failf("after barrier %d, replica %d learned %v up to barrier %d, and another learned %v up to barrier %d",
			l.eraStart, l.id, l.learned, base, theirs.history.Commands(), theirs.end)
	}
	l.eraStart, l.learned = base, nil
}

func (l *learner) history() cstruct.History[*proposal] {
	h := history(l.learned)
	if h.Len() != len(l.learned) {
		l.w.failf("replica %d applied a command twice: %v", l.id, l.learned)
	}
	return h
}

func (l *learner) merged(base, digest uint64) {
	if theirs, ok := l.digests[base]; ok && theirs != digest && !l.w.memoryFailed {
		l.w.failf("replica %d saved checkpoint %d with digest %x, and another with %x", l.id, base, digest, theirs)
	}
	l.digests[base] = digest
	l.w.reached["saved a checkpoint"]++
}

// checkUnfinished compares the eras that learners were in the middle of.
func (o *oracle) checkUnfinished() {
	for i, l := range o.learners {
		if len(l.learned) == 0 {
			continue
		}
		mine := l.history()
		if whole := o.eras[l.eraStart]; whole != nil && !mine.IsPrefixOf(whole.history) {
			o.w.failf("after barrier %d, replica %d learned %v, which does not lead to %v",
				l.eraStart, l.id, l.learned, whole.history.Commands())
		}
		for _, other := range o.learners[:i] {
			if other.eraStart == l.eraStart && !mine.Compatible(other.history()) {
				o.w.failf("replicas %d and %d learned incompatible histories: %v and %v", l.id, other.id, l.learned, other.learned)
			}
		}
	}
}

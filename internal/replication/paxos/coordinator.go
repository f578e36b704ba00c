package paxos

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
)

// maxPipeline limits the extensions that are proposed and not yet chosen.
const maxPipeline = 256

// coordinator turns the fast ballot's votes into extensions, while this replica leads a classic
// ballot. Its history is the base followed by its own proposal. To place a command is to put it
// in that history, and the placed fields of the lanes and slots say which commands are.
type coordinator struct {
	*shared
	voters *[MaxReplicas]voter
	// lead is nil unless this replica is the coordinator.
	lead *leadership
}

type leadership struct {
	ballot ballot
	// whole is the length of the history with which the ballot began (see proposal), and length is
	// its present one.
	whole, length uint64
	// lastOrigin is the origin of the history's last extension.
	lastOrigin ballot
	// joined holds the incarnations whose Joins are placed.
	joined rejoin.Incarnations
	// eraStart is the index of the history's last extension with a barrier.
	eraStart uint64
	// closedBefore is the highest of the extensions after that one.
	closedBefore int64
	// wantsBarrier means that a late batch waits for some batch with a fresh stamp, and that none is on its way.
	wantsBarrier bool
	// formatAt is the index of the last that may change the format. The next must be in the new one, which may not be used until it is chosen.
	formatAt   uint64
	extendedAt time.Duration
}

func (c *coordinator) leads() bool { return c.lead != nil }

// begin starts a ballot from the history that phase 1 adopted, and returns its first phase 2a.
func (c *coordinator) begin(b ballot, adopted []*extension) *extend {
	c.lead = &leadership{ballot: b, length: c.base.length, lastOrigin: c.base.origin, joined: c.base.joined, eraStart: c.base.eraStart}
	c.lead.closedBefore = c.base.closedBefore
	for _, l := range c.lanes.all {
		l.placed, l.doubt = l.settled, doubt{}
		for _, s := range l.slots {
			s.placed = s.settled
		}
	}
	for _, e := range adopted {
		c.place(e)
	}
	// An empty extension gives every acceptor something to accept in this ballot, however many
	// of the adopted commands it has already applied. That of an earlier ballot does as well. If
	// each added its own, ballots that choose nothing would lengthen the tails without end.
	run := slices.Clone(adopted)
	if len(run) == 0 || len(run[len(run)-1].parts) > 0 {
		run = append(run, c.append(nil, 0, moment{}))
	} else {
		c.cfg.Trace.Print("opened a ballot with an earlier one's opening")
	}
	c.lead.whole = c.lead.length
	return &extend{b, c.lead.whole, run}
}

// nextExtensionAt returns the time before which it will not extend.
func (c *coordinator) nextExtensionAt() time.Duration {
	if c.lead == nil {
		return 0
	}
	return c.lead.extendedAt + c.cfg.ExtensionPace
}

// extend returns phase 2a for whatever the votes now allow, or nil.
func (c *coordinator) extend(now time.Duration, holders rejoin.Set) *extend {
	if c.lead == nil || c.lead.length >= c.base.length+maxPipeline || now < c.nextExtensionAt() {
		return nil
	}
	if c.base.length < c.lead.formatAt {
		return nil
	}
	c.lead.wantsBarrier = false
	judge := c.newJudge()
	parts := c.provedSafe(&judge)
	if parts == nil {
		return nil
	}
	c.lead.extendedAt = now
	return &extend{c.lead.ballot, c.lead.whole, []*extension{c.append(parts, holders, judge.moment)}}
}

func (c *coordinator) append(parts []part, holders rejoin.Set, at moment) *extension {
	e := &extension{index: c.lead.length + 1, origin: c.lead.ballot, previous: c.lead.lastOrigin, parts: parts, holders: holders, moment: at}
	c.place(e)
	return e
}

// provedSafe says what a coordinator may propose without contradicting anything that the fast
// ballot may have chosen. It plays the part of Lamport's ProvedSafe, but works on the vote logs
// and not on promises. It returns nil if no lane can advance.
//
// It only sorts commands into those that are maybe chosen and the rest. Their order within
// the extension comes from learner.settle, which puts the former first and barriers last.
func (c *coordinator) provedSafe(judge *stampJudge) []part {
	voters := c.countedVoters(make([]int, 0, MaxReplicas))
	if len(voters) < c.cfg.quorum().place {
		return nil
	}
	if !slices.ContainsFunc(c.lanes.all, func(l *lane) bool { return c.open(l) && c.votedThrough(l, voters, judge) > l.placed }) {
		return nil
	}
	judge.findPassed(voters)
	// The picks come first, since those that are undecided limit which votes count for the rest.
	parts := make([]part, 0, len(c.lanes.all))
	for _, l := range c.lanes.all {
		if c.open(l) {
			parts = append(parts, part{lane: l.id, picks: c.maybeChosen(l, voters, judge)})
		}
	}
	advances := judge.holdBack(parts, voters)
	for i := range parts {
		l := c.lanes.find(parts[i].lane)
		parts[i].through = max(l.placed, judge.confirmedThrough(l, c.votedThrough(l, voters, judge)))
		advances = advances || parts[i].through > l.placed
	}
	if !advances {
		return nil
	}
	return slices.DeleteFunc(parts, func(p part) bool { return p.last() <= c.lanes.find(p.lane).placed })
}

// open reports that no Join in the history has closed the lane.
func (c *coordinator) open(l *lane) bool { return l.id.Incarnation >= c.lead.joined[l.id.Replica] }

// countedVoters lists the replicas whose vote logs may be relied on.
func (c *coordinator) countedVoters(ids []int) []int {
	for id := range c.cfg.Replicas {
		v := &c.voters[id]
		// Once a Join is placed, its replica will vote from an empty pending set, and may contradict its
		// earlier votes. A vote log that we joined in the middle counts only if our history holds the
		// batches of the votes that we missed.
		superseded := v.id.less(voteLogID{c.lead.joined[id], true})
		if !superseded && v.skippedAt <= c.lead.length {
			ids = append(ids, id)
		}
	}
	return ids
}

// votedThrough returns the lane's last position that has enough votes to be placed. A replica
// that abstains in this era counts as having voted on every batch.
func (c *coordinator) votedThrough(l *lane, voters []int, judge *stampJudge) uint64 {
	positions := make([]claim, 0, MaxReplicas)
	for _, id := range voters {
		v, through := &c.voters[id], l.voted[id]
		if c.lead.eraStart < v.abstainsBefore {
			through = l.taken()
		}
		positions = append(positions, claim{id, judge.inView(l, id, through), v.needs})
	}
	return reachedBy(c.cfg.quorum().place, positions)
}

// maybeChosen picks the lane's unplaced commands that may have been chosen
// fast. Two clean votes may be all that we hear of a fast quorum of four, so
// these go before anything that could conflict with them.
func (c *coordinator) maybeChosen(l *lane, voters []int, judge *stampJudge) (picks []pick) {
	var heard uint64
	for _, id := range voters {
		heard = max(heard, l.voted[id])
	}
	for position := max(l.placed, l.settled) + 1; position <= heard; position++ {
		s := l.slot(position)
		var clean counter
		for _, id := range voters {
			if !c.outdated(id, &s.votes[id]) {
				clean.add(s.votes[id].clean)
			}
		}
		commands := clean[c.cfg.quorum().maybeChosen].without(s.placed)
		if commands = judge.keep(l, s, commands, voters); !commands.empty() {
			picks = append(picks, pick{position, commands})
		}
	}
	return picks
}

// outdated reports whether a vote must not count as clean. A disk that was rolled back to
// before a Join offers the votes of an earlier incarnation, which the later one was free to
// contradict. Nothing is lost by leaving them out: whatever they helped to choose was placed
// before the barrier that ended their era.
func (c *coordinator) outdated(id int, v *heardVote) bool {
	return c.voters[id].needs != 0 && v.base < c.lead.eraStart
}

// place adds an extension to the coordinator's history.
func (c *coordinator) place(e *extension) {
	c.lead.closedBefore = max(c.lead.closedBefore, e.moment.closedBefore)
	for _, p := range e.parts {
		l := c.lanes.find(p.lane)
		if l.holdsBarrier(l.placed+1, p.through) {
			c.lead.eraStart = e.index
			c.lead.closedBefore = 0
		}
		if l.holdsFormat(l.placed+1, p.through, c.base) {
			c.lead.formatAt = e.index
		}
		l.placed = max(l.placed, p.through)
		for _, f := range p.picks {
			s := l.slot(f.position)
			s.placed = s.placed.or(f.commands)
		}
	}
	e.noteJoins(&c.lead.joined)
	c.timing.see(e.moment.time)
	c.lead.length, c.lead.lastOrigin = e.index, e.origin
}

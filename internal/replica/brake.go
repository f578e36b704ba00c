package replica

import (
	"math"
	"sort"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/paxos"
)

const (
	// brakePeriod is how often the limit is set, and how far behind a peer must be to count.
	brakePeriod = 200 * time.Millisecond
	// A laggard's speed is taken over so many periods. A limit makes commands
	// wait, which is too much to pay for a dip or a short chase.
	speedPeriods = 10
	// laggardShare is how much of a laggard's speed new commands may take up.
	laggardShare = 0.8
	// leastLearnShare is the part of its time that a replica goes on spending on
	// learning and applying, however slow the laggard. At the peak it is 0.6 or so.
	leastLearnShare = 0.4
	// maxMilestones reach back further than a log does under such a load.
	maxMilestones = 1024
)

// brake keeps new commands below the speed of a peer that is catching up.
//
// A majority needs nobody else, so near the peak it would otherwise outrun a
// laggard for ever. The brake acts only there: a sick replica can cost a third
// of the peak, and nothing at ordinary rates.
type brake struct {
	// milestones has one for the end of each period.
	milestones []milestone
	periodAt   time.Duration
	learnTime  time.Duration

	// limit is in commands a second, over all lanes, or zero for none.
	limit float64
	// A lane may go on while either has credit. So a busy lane can use what the
	// others leave, and cannot starve them.
	all, own credit
	paidAt   time.Duration
}

// milestone says how many commands this replica had applied at a base, and how
// far the peers were. A peer's base is zero if it was out of reach.
type milestone struct {
	base, applied uint64
	peers         [paxos.MaxReplicas]uint64
}

// credit is how many more commands a rate allows, given a count of them.
type credit struct {
	left  float64
	count uint64
}

func (c *credit) pay(rate float64, elapsed time.Duration, count uint64) {
	// Others' commands are counted a round trip late, so the debt may be the larger.
	const mostSeconds, mostDebtSeconds = 0.005, 0.1
	c.left += rate*elapsed.Seconds() - float64(count-c.count)
	c.left, c.count = min(max(c.left, -rate*mostDebtSeconds), rate*mostSeconds), count
}

// allows reports whether one of so many lanes may propose, given how many
// commands this replica has ever applied and proposed.
func (b *brake) allows(now time.Duration, lanes int, applied, proposed uint64) bool {
	b.all.pay(b.limit, now-b.paidAt, applied)
	b.own.pay(b.limit/float64(lanes), now-b.paidAt, proposed)
	b.paidAt = now
	return b.all.left >= 0 || b.own.left >= 0
}

// adjust ends a period.
func (b *brake) adjust(now time.Duration, here milestone) {
	b.milestones = append(b.milestones[max(0, len(b.milestones)-maxMilestones):], here)
	seconds := (now - b.periodAt).Seconds()
	learnShare := b.learnTime.Seconds() / seconds
	b.periodAt, b.learnTime, b.limit = now, 0, 0
	if slowest, ok := b.slowestLaggard(); ok && learnShare > leastLearnShare/2 {
		applied := float64(here.applied - b.ago(1).applied)
		b.limit = max(slowest*laggardShare, applied*leastLearnShare/learnShare) / seconds
	}
}

func (b *brake) ago(periods int) *milestone { return &b.milestones[len(b.milestones)-1-periods] }

// slowestLaggard returns how many commands it applies in a period.
func (b *brake) slowestLaggard() (commands float64, ok bool) {
	commands = math.Inf(1)
	for id := range paxos.MaxReplicas {
		if b.chasing(id) {
			done := b.appliedAt(b.ago(0).peers[id]) - b.appliedAt(b.ago(speedPeriods).peers[id])
			commands, ok = min(commands, done/speedPeriods), true
		}
	}
	return commands, ok
}

// chasing reports whether a peer has been behind all through the last periods,
// and moving at both ends of them. Waiting would not help one that stands still.
func (b *brake) chasing(id int) bool {
	if len(b.milestones) < speedPeriods+2 {
		return false
	}
	for i := range speedPeriods + 1 {
		base, before := b.ago(i).peers[id], b.ago(i+1)
		still := base <= before.peers[id] && (i == 0 || i == speedPeriods)
		if still || base <= b.milestones[0].base || base >= before.base {
			return false
		}
	}
	return true
}

// appliedAt interpolates, for a base between the first milestone and the last.
func (b *brake) appliedAt(base uint64) float64 {
	i := sort.Search(len(b.milestones), func(i int) bool { return b.milestones[i].base >= base })
	from, to := b.milestones[i-1], b.milestones[i]
	return float64(from.applied) + float64(to.applied-from.applied)*float64(base-from.base)/float64(to.base-from.base)
}

func (n *Node) adjustBrake() {
	if n.now-n.brake.periodAt < brakePeriod {
		return
	}
	here := milestone{base: n.paxos.Base(), applied: n.Totals.applied}
	for id := range n.peers {
		if p := n.paxos.Peer(id); p.Connected {
			here.peers[id] = p.Base
		}
	}
	n.brake.adjust(n.now, here)
}

func (n *Node) braked() bool {
	return !n.brake.allows(n.now, len(n.peers), n.Totals.applied, n.Totals.proposed)
}

// learn is the protocol's Learn, timed for the brake.
func (n *Node) learn() (more bool) {
	began := n.env.Now()
	more = n.paxos.Learn()
	n.brake.learnTime += n.env.Now() - began
	return more
}

package session

import (
	"cmp"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// links chooses among the replicas, and keeps the packs that go to them.
type links struct {
	config *Config
	random dice

	all  []link
	turn int // the link that wins a tie
	trip roundTrip
	// answeredUpTo is the latest dueOrder of a pack that has been answered.
	answeredUpTo time.Duration
	// readyAt is when a link was last seen ready, and newbornUntil a moment after the group got its slots or new voters.
	readyAt, newbornUntil time.Duration
	spare                 sparePacks
}

func newLinks(config *Config, random dice) links {
	ls := links{
		config: config, random: random, turn: random.IntN(config.Replicas),
		all:  make([]link, config.Replicas, min(config.Replicas+learnedLinks, MaxReplicas)),
		trip: roundTrip{mean: config.MinHedgeDelay / 5, leastHedge: config.MinHedgeDelay},
	}
	for i := range ls.all {
		l := &ls.all[i]
		if l.replica, l.name, l.listed = i, uint64(i), true; i < len(config.Addresses) {
			l.name = xxh3.HashString(config.Addresses[i])
		}
	}
	return ls
}

func (ls *links) anyReady() bool {
	for i := range ls.all {
		if ls.all[i].up && ls.all[i].ready {
			return true
		}
	}
	return false
}

// noteReady comes before anything that may end the last link's readiness.
func (ls *links) noteReady(now time.Duration) {
	if ls.anyReady() {
		ls.readyAt = now
	}
}

func (ls *links) setReady(now time.Duration, l *link, ready bool) {
	ls.noteReady(now)
	if l.ready && !ready {
		l.pingAt, l.pingGap = now+timeouts.FirstPing, timeouts.FirstPing
	}
	if ready && !l.ready {
		l.beginProbation()
	}
	l.ready = ready
}

// rest keeps new commands away from a link, for longer at each suspicion.
func (ls *links) rest(now time.Duration, l *link, as Health) {
	l.suspicions++
	l.suspectedBefore, l.restingAs = l.unsent, as
	l.restUntil = now + ls.random.jitter(min(ls.trip.suspectAfter()<<min(l.suspicions, 16), timeouts.LongestRest))
}

// pick returns the best link that is not to be avoided, or nil if that
// is worse than worst. Equals take turns, which spreads packs over the lanes.
func (ls *links) pick(now time.Duration, avoid uint64, worst Health) *link {
	var best *link
	for i := range ls.all {
		l := &ls.all[(ls.turn+i)%len(ls.all)]
		if l.health(now) <= worst && avoid&l.bit() == 0 && (best == nil || l.betterThan(best, now)) {
			best = l
		}
	}
	return best
}

// isSlowAlone reports a late pack while another replica has been prompt. If it counted toward the usual
// round trip, a replica that stays slow would raise that until it was no longer suspected.
func (ls *links) isSlowAlone(now time.Duration, p *pack) bool {
	if now-p.sentAt <= ls.trip.suspectAfter() {
		return false
	}
	for i := range ls.all {
		if l := &ls.all[i]; l != p.link && l.answeredAt > p.sentAt+ls.trip.mean && l.health(now) == Healthy {
			return true
		}
	}
	return false
}

// home returns the replica that should run a call, or nil.
//
// Replicas that run calls on one key at once fail each other's commits. So every
// client ranks the replicas in the same way for each key, and takes the first that
// answers at all. Only speed depends on their agreeing.
func (ls *links) home(now time.Duration, call command.Command) (home *link) {
	for first := range call.Ops() {
		var highest uint64
		for i := range ls.all {
			l := &ls.all[i]
			if rank := xxh3.HashSeed(first.Key, l.name); rank >= highest && l.health(now) < Silent {
				home, highest = l, rank
			}
		}
		break
	}
	return home
}

// packFor returns a pack that is being filled for a link, and takes a command. It does not come before the position from.
func (ls *links) packFor(now time.Duration, l *link, owner command.Owner, date command.Time, from uint64) *pack {
	for position := max(from, l.unsent); position < l.packs.end; position++ {
		if p := *l.packs.at(position); p.takes(owner, date) {
			p.Date = cmp.Or(p.Date, date)
			return p
		}
	}
	p := ls.spare.take()
	p.Replica, p.For, p.Date, p.link, p.position = l.replica, owner, date, l, l.packs.push(p)
	p.sentAt, p.overdueAt = now, now+ls.overdueAfter(1)
	return p
}

// overdueAfter is how long to wait for a reply to a command's latest copy,
// when nothing else is wrong with the replica that has it.
func (ls *links) overdueAfter(sends int) time.Duration {
	return ls.random.jitter(ls.leastOverdue() * time.Duration(1+sends/4))
}

func (ls *links) leastOverdue() time.Duration {
	return max(timeouts.LeastResend, 2*ls.trip.hedgeDelay())
}

// collect sends the packs that have been filled, and forgets the oldest once no reply to them can tell us anything.
func (ls *links) collect(now time.Duration, out *Effects) {
	for i := range ls.all {
		l := &ls.all[i]
		for ; l.packs.first < l.unsent; l.packs.pop() {
			if p := *l.packs.at(l.packs.first); p != nil && (p.position >= max(l.judged, l.front) || p.isWanted()) {
				break
			}
		}
		if l.carriesID {
			out.Questions, l.carriesID = append(out.Questions, i), false
			l.distance.pinged(now)
		}
		for ; l.unsent < l.packs.end; l.unsent++ {
			out.Sends = append(out.Sends, (*l.packs.at(l.unsent)).Send)
		}
	}
}

// retire ends a pack that has had all its replies.
func (ls *links) retire(p *pack) {
	*p.link.packs.at(p.position) = nil
	ls.spare.put(p)
}

// dropUnsent is for when every command has been answered.
func (ls *links) dropUnsent() {
	for i := range ls.all {
		l := &ls.all[i]
		for l.carriesID = false; l.unsent < l.packs.end; l.unsent++ {
			*l.packs.at(l.unsent) = nil
		}
	}
}

// ping adds the replicas whose pings are due, and returns when the next one is.
func (ls *links) ping(now time.Duration, commandsWait bool, due *[]int) (next time.Duration) {
	next = never
	stranded := commandsWait && !ls.anyReady()
	for i := range ls.all {
		l := &ls.all[i]
		if !l.up {
			continue
		}
		if now >= l.pingAt {
			*due = append(*due, i)
			l.distance.pinged(now)
			l.pingGap = min(2*l.pingGap, timeouts.LongestPing)
			if l.ready && !l.silent {
				l.pingGap = timeouts.LongestPing
			}
			l.pingAt = now + l.pingGap
		}
		if stranded {
			l.pingAt = min(l.pingAt, now+ls.strandedPing(now))
		}
		next = min(next, l.pingAt)
	}
	return next
}

// strandedPing is how often to ping while commands wait for any replica to be ready.
func (ls *links) strandedPing(now time.Duration) time.Duration {
	if now < ls.newbornUntil {
		return timeouts.NewGroupPing
	}
	return timeouts.FirstPing
}

// giveBack lets go of all that is kept only for reuse.
func (ls *links) giveBack() {
	ls.spare = sparePacks{}
	for i := range ls.all {
		ls.all[i].packs.shrink()
	}
}

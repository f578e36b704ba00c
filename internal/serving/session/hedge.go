package session

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
)

// mostHedgedCopies get past two frozen replicas, and five can lose no more.
const mostHedgedCopies = 3

// roundTrip smooths the time that replicas take to answer, as TCP does.
type roundTrip struct {
	mean, deviation time.Duration
	leastHedge      time.Duration // Config.MinHedgeDelay
}

func (r *roundTrip) observe(sample time.Duration) {
	r.deviation += ((sample - r.mean).Abs() - r.deviation) / 16
	r.mean += (sample - r.mean) / 16
}

// suspectAfter is how long a replica may go without answering before it gets no
// new commands. That costs nothing, so it is short, and often a false alarm.
func (r *roundTrip) suspectAfter() time.Duration {
	usual := max(2*r.mean, r.mean+4*r.deviation)
	// The cap gives way if it would make every replica late every time.
	return max(r.leastHedge*2/5, min(usual, timeouts.LongestSuspicion), r.mean*3/2)
}

// hedgeDelay is how long a pack waits at such a replica before its commands go
// to another too. It is about two and a half round trips, so a copy is in time wherever four are.
func (r *roundTrip) hedgeDelay() time.Duration {
	suspect := r.suspectAfter()
	return max(r.leastHedge, suspect+min(suspect/4, timeouts.LongestGrace))
}

// pingTimeout is how long a replica that is suspected may ignore its ping. The
// answer needs no disk and no other replica, so it is due long before a command's.
func (r *roundTrip) pingTimeout(l *link) time.Duration {
	return max(r.leastHedge/4, 2*l.distance.trip)
}

// hedger judges replicas, not commands: only the packs at a replica that has fallen behind are copied.
type hedger struct {
	queue   *admit.Queue
	links   *links
	strays  *strays
	retrier *retrier
	stats   *Stats
}

func (h *hedger) hedge(now time.Duration) {
	delay := h.links.trip.suspectAfter()
	// Every link is judged before any is chosen as a target, so that a stall
	// of the whole cluster, or of this process, leaves no target at all.
	for i := range h.links.all {
		l := &h.links.all[i]
		if since, ok := l.waitingSince(); ok && now-since >= delay {
			h.suspect(now, l)
		}
	}
	for i := range h.links.all {
		l := &h.links.all[i]
		h.hedgeLate(now, l)
		if l.silent && !l.failedOver {
			h.failOver(now, l)
		}
	}
}

// nextDue is when a link must next be judged, or hedged.
func (h *hedger) nextDue() time.Duration {
	next, delay := never, h.links.trip.suspectAfter()
	for i := range h.links.all {
		l := &h.links.all[i]
		if since, ok := l.waitingSince(); ok {
			next = min(next, since+delay)
		}
		next = min(next, l.hedgeAt)
	}
	return next
}

func (h *hedger) suspect(now time.Duration, l *link) {
	h.stats.Suspicions++
	l.judged = l.packs.end
	if !l.silent {
		l.silent, l.suspectedAt, l.failOverAt = true, now, never
		l.pingAt, l.pingGap = now, timeouts.FirstPing
	}
	l.failedOver = false
	h.links.rest(now, l, Slow)
	l.beginProbation()
}

// hedgeLate sends elsewhere the packs that made a link suspect, for as long as there is a prompt replica to take them
// and budget to pay. Once the oldest is due they all go, and so do those that lines have sent since, which stand behind it.
func (h *hedger) hedgeLate(now time.Duration, l *link) {
	l.hedgeAt = never
	var target *link
	end := min(l.judged, l.unsent)
	for l.hedged = max(l.hedged, l.front, l.packs.first); l.hedged < end; l.hedged++ {
		p := *l.packs.at(l.hedged)
		if p == nil || !p.isWanted() || h.saturated() {
			continue
		}
		if target == nil {
			if due := p.sentAt + h.links.trip.hedgeDelay(); now < due {
				l.hedgeAt = due
				return
			}
			target, end = h.links.pick(now, l.bit()|h.stalling(now), Healthy), l.unsent
		}
		if target == nil || !h.hedgePack(now, p, target) {
			return
		}
	}
}

// hedgePack reports false if the budget has run out.
func (h *hedger) hedgePack(now time.Duration, p *pack, target *link) bool {
	for cmd := range h.strays.takePack(p) {
		if !cmd.reliesOn(p.link) || cmd.sends >= mostHedgedCopies {
			continue
		}
		if !h.retrier.budget.take(now) {
			return false
		}
		h.stats.Hedges++
		h.retrier.send(now, cmd, target)
	}
	return true
}

// reliesOn reports whether a copy on that link is the command's latest hope.
func (cmd *stray) reliesOn(l *link) bool { return cmd.last == l && (!cmd.waits || cmd.withdrawing) }

// saturated reports that a hedge would only take the place of a new command.
func (h *hedger) saturated() bool {
	return h.queue.Len()+h.queue.InFlight() > h.queue.Limit()
}

// stalling names the links that are well on the way to being suspected themselves.
func (h *hedger) stalling(now time.Duration) (links uint64) {
	for i := range h.links.all {
		l := &h.links.all[i]
		if since, ok := l.waitingSince(); ok && now-max(since, l.answeredAt) > h.links.trip.suspectAfter()/2 {
			links |= l.bit()
		}
	}
	return links
}

// failOver treats a replica as lost, and moves even its overtaken packs. It
// is outside the budget, and cannot feed a storm: it needs a replica that
// ignores pings while another answers, and happens once for each silence.
func (h *hedger) failOver(now time.Duration, l *link) {
	var unheard uint64
	for i := range h.links.all {
		if h.links.all[i].heardAt <= l.suspectedAt {
			unheard |= h.links.all[i].bit()
		}
	}
	target := h.links.pick(now, unheard, Slow)
	if target == nil {
		return
	}
	// The wait starts only now. After a stall of the whole cluster one replica
	// is the first to be heard, and must not be given the backlog of all five.
	if l.failOverAt = min(l.failOverAt, now+h.links.trip.pingTimeout(l)); now < l.failOverAt {
		l.hedgeAt = min(l.hedgeAt, l.failOverAt)
		return
	}
	l.failedOver = true
	for position, end := l.packs.first, l.unsent; position < end; position++ {
		if p := *l.packs.at(position); p != nil {
			h.movePack(now, p, target)
		}
	}
}

func (h *hedger) movePack(now time.Duration, p *pack, target *link) {
	for cmd := range h.strays.takePack(p) {
		if cmd.reliesOn(p.link) {
			h.stats.Reroutes++
			h.retrier.send(now, cmd, target)
		}
	}
}

// sent takes the news of so many first copies. Each link whose probe is due gets a spare copy of one, which has no predecessors.
func (h *hedger) sent(now time.Duration, commands int, probe entryRef) {
	if h.retrier.budget.earn(budgetShare * float64(commands)); probe.pack == nil {
		return
	}
	var cmd *stray
	for i := range h.links.all {
		l := &h.links.all[i]
		if !l.needsProbe(now) || l == probe.pack.link {
			continue
		}
		if _, waiting := l.waitingSince(); !waiting {
			if h.stats.Probes++; cmd == nil {
				cmd = h.strays.take(probe)
			}
			h.retrier.writeCopy(now, cmd, l, nil)
			// Whatever becomes of this copy, the next is not sent at once.
			l.probeAt = now + h.links.trip.suspectAfter()
			if l.onProbation {
				l.restUntil, l.restingAs = l.probeAt, Slow
			}
		}
	}
}

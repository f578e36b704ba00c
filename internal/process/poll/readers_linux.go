package poll

import (
	"cmp"
	"time"
)

const (
	// lateWait is all that a gateway has. Whoever has waited longer gains nothing by going first.
	lateWait = 20 * time.Millisecond
	// standingLine is how long a line must stay late before its order changes. What a
	// pause or a busy host leaves is gone sooner, and soonest for all in order of arrival.
	standingLine = 250 * time.Millisecond
	// longestWait is for late connections. It is half of the default deadline, so none is refused for it.
	longestWait = 500 * time.Millisecond
	// shortLine is so few connections that they are quick to visit, unless each brings much work. Then they share alike.
	shortLine = 256
	// paceVisits is about how many visits the pace is a mean of.
	paceVisits = 64
	// One in overdueShare of the visits is kept for the overdue. That must fit in what the usual load leaves.
	overdueShare = 32
	// firstWait is the most that a new connection waits for its first turn. A server lets in only a few at a time, so
	// a slow line would hold up all who dial. With four for each thread, 500 a second get in, for a tenth of its time.
	firstWait = 8 * time.Millisecond
)

// readers is one user's connections that have input. They go in order of arrival, unless there
// are so many that this keeps them all late. Then the one with the newest input goes first.
//
// A lone request costs about as much to refuse as to serve. Callers that are all answered late
// all retry, and so can keep the line long for good. But a visit for a new request is in
// time, needs no retry, and takes the connection's old requests along for next to nothing. So
// the work falls to the usual load at once, however long the line is.
//
// The others get their visit after longestWait, if their callers seem to be waiting for it. One
// that has sent again is not. Visits to all of those could take all the time, so they have a small share.
type readers struct {
	// Each connection is in byInput, and in one of the other two, which are in order of arrival.
	byInput, waiting, overdue chain
	length                    int
	// entering has those that came for their first turn. Some may have had it since.
	entering fifo[*task]
	// pace is the mean time from one visit to the next.
	pace, visitedAt time.Duration
	// lateFor is how long the visits have gone on since the oldest was last in time.
	lateFor time.Duration
	visits  uint
}

// reader is a connection's place among readers. It belongs to the thread that has its set.
type reader struct {
	// among is nil while it has none.
	among              *readers
	byInput, byArrival chainLink
	since              time.Duration
	movedOn, isNew     bool
}

func (r *readers) len() int { return r.length }

func (r *readers) push(t *task, now time.Duration) {
	t.reader = reader{among: r, since: now, isNew: t.isNew}
	if t.isNew {
		r.entering.push(t)
	}
	r.byInput.push(&t.reader.byInput, t)
	r.waiting.push(&t.reader.byArrival, t)
	r.length++
}

// renew takes more input on a connection that is waiting here.
func (r *readers) renew(t *task, now time.Duration) {
	t.reader.movedOn = now-t.reader.since > lateWait // any sooner, it may be the same request
	t.reader.byInput.remove()
	r.byInput.push(&t.reader.byInput, t)
}

// pop needs a line that is not empty.
func (r *readers) pop(now time.Duration) *task {
	r.measure(now)
	t := r.oldest()
	if entrant := r.keptOut(now); entrant != nil {
		t = entrant
	} else if r.standing() {
		t = cmp.Or(r.due(now), r.byInput.last())
	}
	r.remove(t)
	return t
}

// keptOut returns a new connection that has waited for firstWait, or nil.
func (r *readers) keptOut(now time.Duration) *task {
	for ; len(r.entering) > 0; r.entering.pop() {
		t := r.entering[0]
		if t.reader.among != r || !t.reader.isNew {
			continue
		}
		if now-t.reader.since >= firstWait {
			return t
		}
		break
	}
	return nil
}

func (r *readers) remove(t *task) {
	t.reader.byInput.remove()
	t.reader.byArrival.remove()
	t.reader.among = nil
	r.length--
}

func (r *readers) oldest() *task { return cmp.Or(r.overdue.first(), r.waiting.first()) }

// due returns a connection that has waited so long that it goes before the newest, or nil.
func (r *readers) due(now time.Duration) *task {
	for t := r.waiting.first(); t != nil && now-t.reader.since >= longestWait; t = r.waiting.first() {
		if !t.reader.movedOn {
			return t
		}
		t.reader.byArrival.remove()
		r.overdue.push(&t.reader.byArrival, t)
	}
	if r.visits++; r.visits%overdueShare == 0 {
		return r.overdue.first()
	}
	return nil
}

// measure counts a pause of the process for little, since the line may well get over it.
func (r *readers) measure(now time.Duration) {
	took := min(now-r.visitedAt, lateWait)
	r.visitedAt, r.pace, r.lateFor = now, r.pace+(took-r.pace)/paceVisits, r.lateFor+took
	if now-r.oldest().reader.since <= lateWait {
		r.lateFor = 0
	}
}

// standing reports that the line has long been late, and would still take over half of lateWait.
func (r *readers) standing() bool {
	return r.lateFor > standingLine && r.length > shortLine && r.pace*time.Duration(r.length) > lateWait/2
}

// chain is a list of tasks that hold their own links, so that it allocates nothing. Its zero value is empty.
type chain struct{ ends chainLink }

type chainLink struct {
	before, after *chainLink
	task          *task
}

func (c *chain) push(l *chainLink, t *task) {
	*l = chainLink{cmp.Or(c.ends.before, &c.ends), &c.ends, t}
	l.before.after, c.ends.before = l, l
}

func (l *chainLink) remove() {
	l.before.after, l.after.before = l.after, l.before
	*l = chainLink{}
}

// first and last return nil if the chain is empty.
func (c *chain) first() *task { return cmp.Or(c.ends.after, &c.ends).task }
func (c *chain) last() *task  { return cmp.Or(c.ends.before, &c.ends).task }

package poll

import "time"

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
)

// readers is one user's connections that have input. They go in order of arrival, unless there
// are so many that this keeps them all late. Then the newest go first.
//
// A lone request costs about as much to refuse as to serve. Callers that are all answered late
// all retry, and so can keep the line long for good. But a late connection gathers requests
// at no cost, and the newest need no retries. So the work falls until the line is gone.
type readers struct {
	line fifo[reader]
	// pace is the mean time from one visit to the next.
	pace, visitedAt time.Duration
	// lateFor is how long the visits have gone on since the oldest was last in time.
	lateFor time.Duration
	// oldestDueAt spreads the visits to the oldest over longestWait.
	oldestDueAt time.Duration
}

type reader struct {
	task  *task
	since time.Duration
}

func (r *readers) len() int { return len(r.line) }

func (r *readers) push(t *task, now time.Duration) { r.line.push(reader{t, now}) }

// pop needs a line that is not empty.
func (r *readers) pop(now time.Duration) *task {
	r.measure(now)
	if r.standing() && now < min(r.oldestDueAt, r.line[0].since+longestWait) {
		return r.line.popNewest().task
	}
	r.oldestDueAt = now + longestWait/time.Duration(len(r.line))
	return r.line.pop().task
}

// measure counts a pause of the process for little, since the line may well get over it.
func (r *readers) measure(now time.Duration) {
	took := min(now-r.visitedAt, lateWait)
	r.visitedAt, r.pace, r.lateFor = now, r.pace+(took-r.pace)/paceVisits, r.lateFor+took
	if now-r.line[0].since <= lateWait {
		r.lateFor = 0
	}
}

// standing reports that the line has long been late, and would still take over half of lateWait.
func (r *readers) standing() bool {
	return r.lateFor > standingLine && len(r.line) > shortLine && r.pace*time.Duration(len(r.line)) > lateWait/2
}

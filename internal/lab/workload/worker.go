package workload

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/check"
	"golang.org/x/sys/unix"
)

// worker is one thread's share of the traffic: an event loop over its own
// sockets. A goroutine for each connection would be simpler, but Go's timers
// fire up to a millisecond late in an idle process, and that would be charged
// to the store.
type worker struct {
	*run
	source *Source
	// fraction is its share of the workload's rate.
	fraction float64
	// time is the clock, as last read. due is when the next request is.
	time, due int64
	// stopAt is the run's end, unless it is cancelled sooner.
	stopAt int64
	// offset keeps workers' rounds apart. Together they would hand the store batches that no gateways do.
	offset int64

	poller   *poller
	ready    []int
	lookedAt int64
	// lastPass is how long it took over the sockets that were ready at the look before.
	lastPass int64
	gateways []*gateway
	turn     int
	conns    []*conn
	byFD     []*conn
	dirty    []*conn
	inFlight int

	dialContext context.Context
	stopDialing func()
	dialers     sync.WaitGroup
	arrivals    chan arrival

	// sequels are the settlements and repeats that each stream owes, by due time.
	sequels []longQueue[flight]
	seen    [][seenKeys]sighting
	traffic Traffic
	// unpublished is added to the run's recent now and then.
	unpublished Step

	buffer  []byte
	reply   frame
	request []byte
	block   check.Block
}

// maxInFlight bounds a worker's memory when the store stops answering.
const maxInFlight = 1 << 20

// offersInATurn lets replies be read while a backlog is being sent.
const offersInATurn = 1024

// A worker must not make a storm of its own when it is short of time, nor blame the store for that.
const (
	// offersBetweenReads keeps replies from lying unread while it sends a backlog.
	offersBetweenReads = 2
	// If its gateways give up, a request that it could not send within longestLag fails unsent, so that a storm ends when it should.
	longestLag = 200 * time.Millisecond
	// Otherwise, while it sends or reads bunchAfter late, it gathers requests for bunchFor, and sends bunchRequests to
	// a connection. That is so much cheaper that it catches up. Such requests miss a gateway's deadline anyway.
	bunchAfter    = 50 * time.Millisecond
	bunchFor      = 2 * time.Millisecond
	bunchRequests = 16
)

func newWorker(r *run, fraction float64) (*worker, error) {
	streams := len(r.Spec.Streams)
	w := &worker{
		run: r, source: NewSource(r.Spec, r.RunID), fraction: fraction, buffer: make([]byte, 256<<10),
		arrivals: make(chan arrival, 1024), sequels: make([]longQueue[flight], streams), seen: make([][seenKeys]sighting, streams),
	}
	w.traffic.Streams = make([]StreamTraffic, streams)
	w.dialContext, w.stopDialing = context.WithCancel(context.Background())
	if r.Rounds {
		w.offset = rand.Int64N(int64(r.Tick))
	}
	var err error
	w.poller, err = newPoller()
	return w, err
}

func (w *worker) loop(ctx context.Context) {
	w.time, w.stopAt, w.traffic.Start = w.now(), w.end, w.start
	w.due = w.after(w.begin)
	patrolEvery, nextPatrol := int64(20*time.Millisecond), w.begin
	if w.GiveUp > 0 {
		patrolEvery = min(patrolEvery, int64(w.GiveUp)/4)
	} else if w.Rounds { // a walk over thousands of connections takes longer than a round
		patrolEvery = max(patrolEvery, int64(w.Timeout)/10)
	}
	w.lookedAt = w.time
	for w.time < w.stopAt || w.windDown() {
		for len(w.arrivals) > 0 {
			w.welcome(<-w.arrivals)
		}
		if w.time >= nextPatrol || ctx.Err() != nil {
			if nextPatrol = w.time + patrolEvery; ctx.Err() != nil {
				w.stopAt = min(w.stopAt, w.time)
			}
			w.source.SetTime(w.time)
			w.patrol()
			w.publish()
		}
		w.offer(offersInATurn)
		w.flush()
		if idle := w.idleFor(nextPatrol); w.Rounds {
			doze(idle)
			w.readReplies(0)
		} else {
			w.readReplies(idle)
		}
		w.time = w.now()
	}
	w.traffic.End = max(w.stopAt, w.start)
}

// readReplies reads every socket that is ready, or becomes so within timeout.
//
// Sending comes first, so a thread that is short of processor time sends
// punctually and reads late, which looks just like a slow store. Hence the
// record of how long a reply can have waited: since the look before this one.
func (w *worker) readReplies(timeout time.Duration) {
	before := w.now()
	w.ready = w.poller.wait(w.ready[:0], timeout)
	after := w.now()
	since := w.lookedAt + min(after-before, max(0, int64(timeout))) // a reply would have ended that sleep
	w.lastPass = before - w.lookedAt
	w.lookedAt = after
	spare := offersInATurn // for the whole pass
	if w.GiveUp > 0 && w.Tick == 0 {
		spare = 0
	}
	for _, fd := range w.ready {
		if c := w.byFD[fd]; c != nil {
			if w.read(c); w.time >= w.start {
				w.traffic.Unread.add(max(0, w.time-since))
			}
		}
		// Reading many sockets takes long enough to make requests late.
		spare -= w.offer(max(spare, offersBetweenReads))
		w.flush()
	}
}

func (w *worker) idleFor(nextPatrol int64) time.Duration {
	wake := min(nextPatrol, w.time+int64(time.Millisecond)) // for arrivals and blocked sockets
	if w.Depth == 0 && w.due < w.stopAt {
		wake = min(wake, w.release(w.due))
	}
	return time.Duration(wake - w.now())
}

// release is when a request that is due may be written.
func (w *worker) release(due int64) int64 {
	if tick := int64(w.Tick); tick > 0 {
		return due + tick - (due+w.offset)%tick
	}
	return due
}

// offer sends the open loop's requests that have fallen due, in at most so many writes, and returns how
// many those are. Gateways take turns, so that each one's requests are as lone as they can be.
func (w *worker) offer(most int) (writes int) {
	for ; w.hasDue() && writes < most && !w.gathers(); writes++ {
		g := w.nextGateway()
		w.offerOne(g)
		for n := 1; n < bunchRequests && w.hasDue() && w.bunches(); n++ {
			w.offerOne(g)
		}
	}
	return writes
}

func (w *worker) hasDue() bool { return w.Depth == 0 && w.due < w.stopAt && w.release(w.due) <= w.time }

// bunches is false if a connection may owe only so many replies.
func (w *worker) bunches() bool {
	late := max(w.time-w.release(w.due), w.time-w.lookedAt, w.lastPass)
	return w.GiveUp == 0 && w.Backlog == 0 && late > int64(bunchAfter)
}

func (w *worker) gathers() bool { return w.time-w.due < int64(bunchFor) && w.bunches() }

func (w *worker) offerOne(g *gateway) {
	if w.due >= w.start {
		w.traffic.Lateness.add(w.time - w.due)
	}
	w.issue(g, w.due)
	w.due = w.after(w.due)
}

func (w *worker) nextGateway() *gateway {
	if w.turn++; w.turn >= len(w.gateways) {
		w.turn = 0
	}
	return w.gateways[w.turn]
}

// topUp keeps the closed loop's pipeline full.
func (w *worker) topUp(g *gateway) {
	for n := w.Depth - g.conn.flights.size; n > 0 && g.conn.fd >= 0 && w.time < w.stopAt; n-- {
		w.issue(g, w.time)
	}
}

// after draws the next arrival of a Poisson process that follows the phases.
func (w *worker) after(t int64) int64 {
	phaseEnd := w.start
	for _, p := range w.Spec.Phases {
		if phaseEnd += int64(p.Seconds * 1e9); t >= phaseEnd {
			continue
		}
		if gap := rand.ExpFloat64() * 1e9 / (p.Rate * w.fraction); gap < float64(phaseEnd-t) {
			return t + int64(gap+0.5)
		}
		t = phaseEnd
	}
	return math.MaxInt64
}

// windDown settles the holds that are still open, so that the audit is exact,
// and reports whether there is more to wait for.
func (w *worker) windDown() bool {
	for i := range w.sequels {
		for q := &w.sequels[i]; q.size > 0 && w.inFlight < 1000 && w.time < w.stopAt+int64(3*w.Timeout); {
			f := q.pop()
			f.due = 0
			w.launch(w.nextGateway(), &f)
		}
	}
	return w.inFlight > 0 || w.Depth == 0 && w.due < w.stopAt
}

func (w *worker) publish() {
	w.mu.Lock()
	w.recent.merge(&w.unpublished)
	w.mu.Unlock()
	w.unpublished.reset()
}

func (w *worker) close() {
	w.stopDialing()
	for _, c := range w.conns {
		w.drop(c, failedBroken)
	}
	go func() { w.dialers.Wait(); close(w.arrivals) }()
	for a := range w.arrivals {
		if a.connected {
			unix.Close(a.fd)
		}
	}
	unix.Close(w.poller.fd)
	if w.Recorder != nil {
		w.Recorder.Write(&w.block)
	}
}

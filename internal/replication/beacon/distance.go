package beacon

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/latency"
	"github.com/tallyhouse/tallyhouse/internal/base/quorum"
)

// tripSpan is for how long, at least, a quick echo is remembered.
const tripSpan = time.Second

// trips keeps the quickest of a peer's recent round trips. That tells its distance, since a
// queue or a pause holds up only some.
type trips struct {
	// least becomes next, which is the quickest from since on, when that covers a tripSpan.
	least, next, since time.Duration
	// lastAt is zero until the first.
	lastAt time.Duration
	// all is for operators, who want to see the queues and pauses too.
	all latency.Histogram
}

func (t *trips) add(trip, now time.Duration) {
	t.all.Observe(trip)
	switch {
	case t.lastAt == 0:
		t.least, t.next, t.since = trip, trip, now
	case now-t.lastAt > tripSpan: // what comes after a silence has mostly been held up by it
		t.next, t.since = trip, now
	case now-t.since > tripSpan:
		t.least, t.next, t.since = t.next, trip, now
	}
	t.least, t.next, t.lastAt = min(t.least, trip), min(t.next, trip), now
}

func (t *trips) areRecent(now time.Duration) bool { return t.lastAt != 0 && now-t.lastAt <= tripSpan }

// roundTrip is that of the beacon which b echoes, without the time for which the peer kept the echo.
func (b *Beacon) roundTrip(now time.Duration) time.Duration {
	whole, kept := now-b.echo.at, time.Duration(b.time.Wall-b.echoWall)
	return max(whole-max(kept, 0), 0)
}

// RoundTrips returns all that have been timed to a peer.
func (e *Exchange) RoundTrips(peer int) latency.Histogram { return e.peers[peer].trips.all }

// Distance returns the round trip in which this replica reaches a majority, or zero if it hears none.
func (e *Exchange) Distance(now time.Duration) time.Duration {
	const mostReplicas = 8 // which only keeps the list off the heap
	all := make([]time.Duration, 1, mostReplicas)
	for id := range e.peers {
		if t := &e.peers[id].trips; t.areRecent(now) {
			all = append(all, t.least)
		}
	}
	if len(all) < quorum.Majority(len(e.peers)) {
		return 0
	}
	slices.Sort(all)
	return all[quorum.Others(len(e.peers))]
}

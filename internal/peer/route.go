package peer

import (
	"slices"
	"sync"
)

// A class of traffic has its own queue and connections.
type class uint8

const (
	live class = iota
	bulk
	classCount
)

func (c class) String() string { return [...]string{"live", "bulk"}[c] }

// maxLinks leaves room for a peer's new links beside old ones not yet found dead.
const maxLinks = 4

// A route is the queue of one class to one peer, and the links that can carry it.
type route struct {
	peer       int
	class      class
	queueBytes int

	mu            sync.Mutex
	queue         []byte  // whole frames, as on the wire
	links         []*link // oldest first
	current       *link   // the one that takes the queue; nil if there is none
	unlinkedTicks int
	sentBytes     int64
	droppedBytes  int64
}

func (r *route) enqueue(frame []byte) {
	sum := checksum(frame)
	// Every heartbeat waits for this lock, so a frame that is larger than the
	// queue is copied before it is taken.
	var alone []byte
	if frameHeaderBytes+len(frame) > r.queueBytes {
		alone = appendFrame(nil, frame, sum)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	// The old frames go rather than the new: a peer this far behind has to fetch
	// what it missed anyway, and needs to hear how far the others have got.
	if len(r.queue)+frameHeaderBytes+len(frame) > r.queueBytes {
		r.dropQueue()
	}
	wasEmpty := len(r.queue) == 0
	if alone != nil {
		r.queue = alone
	} else {
		r.queue = appendFrame(r.queue, frame, sum)
	}
	if wasEmpty && r.current != nil {
		r.current.wakeWriter()
	}
}

func (r *route) dropQueue() {
	r.droppedBytes += int64(len(r.queue))
	r.queue = r.queue[:0]
}

// take swaps the whole queue for the link's empty buffer, so that all frames
// queued during one write leave in the next. Only the current link gets any.
func (r *route) take(l *link, empty []byte) []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	l.writing = l == r.current && len(r.queue) > 0
	if !l.writing {
		return empty
	}
	frames := r.queue
	r.queue = empty
	r.sentBytes += int64(len(frames))
	return frames
}

func (r *route) add(l *link) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.links) >= maxLinks {
		oldest := slices.IndexFunc(r.links, func(l *link) bool { return !l.dialled })
		r.links[oldest].fail(errReplaced)
		r.links = slices.Delete(r.links, oldest, oldest+1)
	}
	r.links = append(r.links, l)
	r.choose()
}

func (r *route) remove(l *link) (last bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.links = slices.DeleteFunc(r.links, func(other *link) bool { return other == l })
	r.choose()
	return len(r.links) == 0
}

// choose prefers a link that is not silent, then the one we dialled, then the newest.
func (r *route) choose() {
	var best *link
	for _, l := range r.links {
		if best == nil || l.rank() >= best.rank() {
			best = l
		}
	}
	if best != r.current && best != nil {
		best.wakeWriter()
	}
	r.current = best
}

func (r *route) tick() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, l := range r.links {
		l.tick()
	}
	r.choose()
	if r.current != nil {
		r.unlinkedTicks = 0
		return
	}
	// Frames outlive a quick reconnection. After a long outage they would only
	// hold memory, and then delay the news.
	if r.unlinkedTicks++; r.unlinkedTicks >= deadTicks {
		r.dropQueue()
		r.queue = nil
	}
}

func (r *route) flushing() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.current != nil && (len(r.queue) > 0 || r.current.writing)
}

func (r *route) addTo(s *Stats) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.class == live {
		s.Connected = r.current != nil && !r.current.silent()
	}
	s.QueuedBytes += int64(len(r.queue))
	s.SentBytes += r.sentBytes
	s.DroppedBytes += r.droppedBytes
}

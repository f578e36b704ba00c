package peer

import (
	"slices"
	"sync"
)

// A class of traffic has its own queue and connections. The first is live, and
// each of the others is a stripe of the bulk traffic.
type class uint8

const (
	live class = iota
	firstStripe
)

func (c class) String() string {
	if c == live {
		return "live"
	}
	return "bulk"
}

// maxLinks leaves room for a peer's new links beside old ones not yet found dead.
const maxLinks = 4

const (
	// promptBytes are written by whoever sends them, in about the time that it takes to start another thread.
	promptBytes = 256 << 10
	// maxIdleBufferBytes keeps one burst from holding memory for good.
	maxIdleBufferBytes = 4 << 20
)

// A route is the queue of one class to one peer, and the links that can carry it.
type route struct {
	peer       *remote
	class      class
	queueBytes int

	mu            sync.Mutex
	queue         frameQueue
	writer        *link   // of the write under way
	links         []*link // oldest first
	current       *link   // the one that takes the queue; nil if there is none
	unlinkedTicks int
	droppedBytes  int64
}

func (r *route) send(frame []byte) {
	r.enqueue(frame)
	if l := r.linkWithThread(); l != nil {
		l.conn.Wake()
	} else {
		r.flush()
	}
}

// linkWithThread returns the current link if that has a thread which can spare the loop the write, or else nil.
func (r *route) linkWithThread() *link {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.class != live || r.current == nil || !r.current.conn.IsAway() {
		return nil
	}
	return r.current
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
	if r.queue.bytes+frameHeaderBytes+len(frame) > r.room() {
		r.dropQueue()
	}
	if alone != nil {
		r.queue.open, r.queue.bytes = alone, len(alone)
	} else {
		r.queue.add(frame, sum)
	}
}

// room is less for live frames without a link. A block outlasts a quick reconnection, and a process that starts anew has no use for more.
func (r *route) room() int {
	if r.class == live && r.current == nil {
		return min(r.queueBytes, blockBytes)
	}
	return r.queueBytes
}

func (r *route) dropQueue() {
	r.droppedBytes += int64(r.queue.bytes)
	r.queue.clear()
}

// flush writes the queue, a block at a time, unless the current link is still busy with earlier frames.
func (r *route) flush() {
	if l, frames := r.take(); len(frames) > promptBytes {
		go r.write(l, frames)
	} else if l != nil {
		r.write(l, frames)
	}
}

func (r *route) take() (l *link, frames []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.current == nil || r.writer != nil || r.queue.bytes == 0 || r.current.conn.Unsent() > 0 {
		return nil, nil
	}
	r.writer, frames = r.current, r.queue.take()
	return r.writer, frames
}

func (r *route) write(l *link, frames []byte) {
	l.conn.Write(frames) // a failure ends the link's reader
	r.mu.Lock()
	r.copyToRivals(l, frames)
	r.writer = nil
	r.queue.recycle(frames)
	r.mu.Unlock()
	r.flush()
}

// copyToRivals serves the other processes that claim the peer's id. Only the history can say which
// of them keeps it, so none may cut another off. One that does not keep up misses frames.
func (r *route) copyToRivals(written *link, frames []byte) {
	for i, l := range r.links {
		sameProcess := func(other *link) bool { return other.theirs.process == l.theirs.process }
		if !sameProcess(written) && !slices.ContainsFunc(r.links[i+1:], sameProcess) && l.conn.Unsent() <= promptBytes {
			l.conn.Write(frames)
		}
	}
}

func (r *route) add(l *link) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.links = append(r.links, l); len(r.links) > maxLinks {
		// The oldest caller goes, and one that has yet to name its cluster goes first.
		oldest := slices.IndexFunc(r.links, func(l *link) bool { return !l.dialled && !l.theirs.name.Complete() })
		if oldest < 0 {
			oldest = slices.IndexFunc(r.links, func(l *link) bool { return !l.dialled })
		}
		r.links[oldest].fail(errReplaced)
		r.links = slices.Delete(r.links, oldest, oldest+1)
	}
	r.choose()
}

func (r *route) remove(l *link) (last bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.links = slices.DeleteFunc(r.links, func(other *link) bool { return other == l })
	r.choose()
	return len(r.links) == 0
}

// choose prefers a link that is not silent, then one to a process that has named its cluster,
// then the one that the peer prefers too, then the newest.
func (r *route) choose() {
	var best *link
	for _, l := range r.links {
		if best == nil || l.rank() >= best.rank() {
			best = l
		}
	}
	if best != r.current && best != nil {
		best.conn.Wake()
	}
	r.current = best
}

func (r *route) tick() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, l := range r.links {
		if l.tick(); l != r.writer && l.conn.Unsent() == 0 {
			l.conn.Write(heartbeat)
		}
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
		r.queue = frameQueue{}
	}
}

// down reports that the route has been without a link for longer than a reconnection takes.
func (r *route) down() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.current == nil && r.unlinkedTicks >= silentTicks
}

func (r *route) waitingBytes() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.current == nil {
		return r.queue.bytes
	}
	return r.queue.bytes + r.current.conn.Unsent()
}

func (r *route) flushing() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.current != nil && (r.queue.bytes > 0 || r.writer != nil || r.current.conn.Unsent() > 0)
}

func (r *route) addTo(s *Stats) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.class == live {
		s.Connected = r.current != nil && !r.current.silent()
	}
	s.QueuedBytes += int64(r.queue.bytes)
	s.DroppedBytes += r.droppedBytes
}

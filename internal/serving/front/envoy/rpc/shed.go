package rpc

import "slices"

// maxShedCalls may wait for their requests. Nothing pays for them, and they are beyond maxCalls.
const maxShedCalls = 256

// shedCalls are those that were shed at their headers, and wait for their requests. It belongs to the goroutine that reads.
//
// They wait only for what has come already, except for the latest, whose request is most likely in the next
// frames. The others' are held up behind newer calls, and a client that gave up on one would admit it.
type shedCalls struct {
	conn    *Conn
	handler Handler
	calls   []*Call // oldest first
	// more means that the latest read filled its buffer. The calls up to that stream began before it.
	more   bool
	before uint32
}

func (s *shedCalls) add(call *Call) {
	s.calls = append(s.calls, call)
	s.endOldest(len(s.calls) - maxShedCalls)
}

// remove is for any call whose request has come.
func (s *shedCalls) remove(call *Call) {
	if at := slices.Index(s.calls, call); at >= 0 {
		s.calls = slices.Delete(s.calls, at, at+1)
	}
}

func (s *shedCalls) read(filled bool) {
	if s.more = filled; len(s.calls) > 0 {
		s.before = s.calls[len(s.calls)-1].stream
	}
}

// endPassed is called when all that was read has been handled. If the buffer was too
// short for what had come, the calls that began in it wait for one more.
func (s *shedCalls) endPassed() {
	passed := 0
	for passed < len(s.calls)-1 && (!s.more || s.calls[passed].stream <= s.before) {
		passed++
	}
	s.endOldest(passed)
}

// endOldest has so many calls answered without their requests.
func (s *shedCalls) endOldest(count int) {
	if count <= 0 {
		return
	}
	for _, call := range s.calls[:count] {
		s.conn.mu.Lock()
		waits := call.stage == receiving
		if waits {
			call.stage = handling
		}
		s.conn.mu.Unlock()
		if waits {
			s.handler.Handle(call, nil)
		}
	}
	s.calls = slices.Delete(s.calls, 0, count)
}

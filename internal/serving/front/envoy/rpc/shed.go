package rpc

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// maxShedCalls may wait for their requests. Nothing pays for them, and they are beyond maxCalls.
const maxShedCalls = 256

// maxOvertakingBytes of other calls' frames may come while a shed call waits.
const maxOvertakingBytes = 2 * maxFrameBytes

// shedCalls are those that were shed at their headers, and wait for their requests. It belongs to the goroutine that reads.
//
// A client that gave up on one would admit it. So none waits for long (see readStream), nor once its request
// is seen to be held up behind others. The latest has no newer call to be held up by.
// Where one read ends says nothing of that: TCP and TLS split what a client wrote wherever they like.
type shedCalls struct {
	conn    *Conn
	handler Handler
	calls   []*Call // oldest first
	// read counts the connection's bytes.
	read int64
}

func (s *shedCalls) add(call *Call) {
	call.waitsUntil = s.read + maxOvertakingBytes
	if s.calls = append(s.calls, call); len(s.calls) > maxShedCalls {
		s.giveUp(s.calls[0])
	}
}

// remove is for any call whose request has come.
func (s *shedCalls) remove(call *Call) {
	if at := slices.Index(s.calls, call); at >= 0 {
		s.calls = slices.Delete(s.calls, at, at+1)
	}
}

// endOvertaken is called when all that was read has been handled.
func (s *shedCalls) endOvertaken() {
	if len(s.calls) == 0 {
		return
	}
	latest := s.calls[len(s.calls)-1]
	s.calls = slices.DeleteFunc(s.calls, func(call *Call) bool {
		overtaken := call != latest && s.read >= call.waitsUntil
		if overtaken {
			s.end(call)
		}
		return overtaken
	})
}

func (s *shedCalls) mostUrgent() *Call {
	return slices.MinFunc(s.calls, func(a, b *Call) int { return a.answerDue().Compare(b.answerDue()) })
}

// answerDue is for a call that is shed.
func (call *Call) answerDue() time.Time {
	wait := timeouts.GRPCShedRequest
	if call.Timeout > 0 {
		wait = min(wait, call.Timeout/4)
	}
	return call.Arrived.Add(wait)
}

func (s *shedCalls) giveUp(call *Call) {
	s.remove(call)
	s.end(call)
}

// end has a call answered without its request.
func (s *shedCalls) end(call *Call) {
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

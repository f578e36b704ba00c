// Package limit bounds what clients can make a process hold, whichever port
// they come through.
//
// All ports take their connections from one lobby.Room, so that the process has one
// number to plan its memory by. The RESP server does that itself, and a
// Listener does it for the libraries that serve HTTP and gRPC. An HTTP request
// can be far larger than its connection, so Meter counts its bytes as well.
// The buffers of RESP, the native protocol, gRPC and the operator's pages share
// one Pool of bytes, which a Stranger does not touch.
//
// Nothing here waits for room. A client that is refused can go elsewhere.
package limit

import "sync/atomic"

// Pool is a fixed number of bytes. It is safe for concurrent use.
type Pool struct {
	size  int64
	taken atomic.Int64
}

// NewPool returns a pool of which nothing is taken.
func NewPool(size int) *Pool { return &Pool{size: int64(size)} }

// Take takes n, or reports false and takes nothing.
func (p *Pool) Take(n int) bool {
	for {
		taken := p.taken.Load()
		if taken+int64(n) > p.size {
			return false
		}
		if p.taken.CompareAndSwap(taken, taken+int64(n)) {
			return true
		}
	}
}

// Overdraw takes n even if that is more than is left, for memory that is in use
// already. It may be negative.
func (p *Pool) Overdraw(n int) { p.taken.Add(int64(n)) }

// Free is how much is left. It is negative if the pool is overdrawn.
func (p *Pool) Free() int { return int(p.size - p.taken.Load()) }

// Return gives back what Take took.
func (p *Pool) Return(n int) { p.taken.Add(-int64(n)) }

// Taken is how much is in use.
func (p *Pool) Taken() int { return int(p.taken.Load()) }

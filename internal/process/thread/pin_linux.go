package thread

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Pin stands for a goroutine that clients wait for. Some kernels put a waking thread behind a busy one though most
// cores are idle, which more than doubles p99 (journal/6801). While [Spread] runs, such a goroutine gets a core to itself.
//
// A pin follows the goroutine from thread to thread. To lock it to one would cost two wake-ups whenever Go preempts it.
type Pin struct {
	thread atomic.Int64

	// The process's mu guards these. spent is its time on earlier threads since the
	// last review, and since is the present thread's time when it was last counted.
	placement    placement
	claim        claim
	spent, since threadTime
}

// process has all the pins, since cores are the whole process's.
var process = struct {
	spreading atomic.Bool
	// lent means that a loan has ended. A thread that was started during it may still have only that core.
	lent atomic.Bool

	mu   sync.Mutex
	pins []*Pin
	// common is the cores of every thread that has none of its own.
	common unix.CPUSet
	clocks threadClocks
}{clocks: threadClocks{}}

// NewPin returns a pin for the calling goroutine, which must Remove it.
func NewPin() *Pin {
	p := &Pin{claim: noClaim}
	process.mu.Lock()
	defer process.mu.Unlock()
	process.pins = append(process.pins, p)
	return p
}

// Follow is to be called before each piece of work. It costs one system call.
func (p *Pin) Follow() {
	if !process.spreading.Load() {
		return
	}
	if id := currentID(); id != p.thread.Load() {
		process.mu.Lock()
		defer process.mu.Unlock()
		for _, other := range process.pins {
			if other == p || other.thread.Load() == id {
				other.leaveThread()
			}
		}
		p.thread.Store(id)
		if p.since = process.clocks.read(id); p.hasCore() {
			setCores(id, p.cores())
		}
	}
}

// Remove gives its core up.
func (p *Pin) Remove() {
	process.mu.Lock()
	defer process.mu.Unlock()
	p.leaveThread()
	p.claim.release()
	process.pins = slices.DeleteFunc(process.pins, func(other *Pin) bool { return other == p })
}

func (p *Pin) hasCore() bool { return p.claim != noClaim }

func (p *Pin) cores() (set unix.CPUSet) {
	if !p.hasCore() {
		return process.common
	}
	set.Set(p.claim.core)
	return set
}

func (p *Pin) leaveThread() {
	p.count()
	if id := p.thread.Swap(0); id != 0 && p.hasCore() {
		setCores(id, process.common)
	}
}

// count adds the present thread's time to what is spent.
func (p *Pin) count() {
	if id := p.thread.Load(); id != 0 {
		now := process.clocks.read(id)
		p.spent.ran += max(now.ran-p.since.ran, 0)
		p.spent.waited += max(now.waited-p.since.waited, 0)
		p.since = now
	}
}

func (p *Pin) takeUsage(period time.Duration) usage {
	p.count()
	spent := p.spent
	p.spent = threadTime{}
	return usage{float64(spent.ran) / float64(period), float64(spent.waited) / float64(period)}
}

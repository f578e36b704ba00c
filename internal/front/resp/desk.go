package resp

import (
	"runtime"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/pace"
	"github.com/tallyhouse/tallyhouse/internal/poll"
)

const (
	// deskPace is the least mean time between a busy desk's rounds. The backends
	// send no more often than that, so the wait is mostly one that was due anyway.
	deskPace = 250 * time.Microsecond
	// Reading is about a quarter of the work of a lone request.
	threadsPerDesk = 4
)

// desk is one goroutine that reads for many parked connections.
type desk struct {
	poller *poll.Poller[*conn]
	done   chan struct{}
}

// openDesks returns none if the system has no poller. Then nothing is parked.
func openDesks() (desks []*desk) {
	for range max(1, runtime.GOMAXPROCS(0)/threadsPerDesk) {
		poller, err := poll.New[*conn]()
		if err != nil {
			break
		}
		d := &desk{poller: poller, done: make(chan struct{})}
		go d.run()
		desks = append(desks, d)
	}
	return desks
}

// run waits after every round, even if there is more to read. Go looks at its
// own sockets, the backend's among them, only when a thread has nothing to do.
func (d *desk) run() {
	defer close(d.done)
	defer d.poller.Close()
	var (
		ready    []*conn
		rest     time.Duration
		governor = pace.Governor{Interval: deskPace}
		start    = time.Now()
	)
	for d.poller.Wait(rest) {
		ready, rest = d.poller.Ready(ready[:0]), 0
		for _, c := range ready {
			c.readParked()
		}
		if 0 < len(ready) && len(ready) < poll.MaxReady {
			rest = governor.Charge(time.Since(start))
		}
		clear(ready)
	}
}

// close is called once no connection is parked, or can be.
func (d *desk) close() {
	d.poller.Stop()
	<-d.done
}

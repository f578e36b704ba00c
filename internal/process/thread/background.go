package thread

import (
	"sync/atomic"
	"time"
)

// Background runs work, one piece at a time, on a thread that gives way to all others when cores are short.
type Background struct {
	work   chan func()
	closed chan struct{}
	id     atomic.Int64
	// began is when the present piece did. It belongs to the thread.
	began time.Time
}

// StartBackground starts the thread.
func StartBackground() *Background {
	b := &Background{work: make(chan func()), closed: make(chan struct{})}
	go b.run()
	return b
}

func (b *Background) run() {
	lowerPriority()
	b.id.Store(currentID())
	for {
		select {
		case work := <-b.work:
			b.began = time.Now()
			work()
		case <-b.closed:
			return
		}
	}
}

// Run waits for the work. After Close it runs on the caller's thread.
func (b *Background) Run(work func() error) error {
	result := make(chan error, 1)
	select {
	case b.work <- func() { result <- work() }:
		return <-result
	case <-b.closed:
		return work()
	}
}

// longestCourtesy is several times what a piece takes. On cores that other programs keep busy,
// each yield costs a long wait, and urgent work may be waiting for the piece to end.
const longestCourtesy = 30 * time.Millisecond

// GiveWay lets another thread have the core, if one is waiting, and does nothing outside Run.
// Long work should call it often: a low priority limits a thread's share of a core,
// but once it has one the kernel leaves it there for milliseconds.
func (b *Background) GiveWay() {
	if b.yields() {
		yield()
	}
}

func (b *Background) yields() bool { return b.IsCaller() && time.Since(b.began) < longestCourtesy }

// IsCaller reports that it is called from within a Run. It is false on systems that have no priorities for threads.
func (b *Background) IsCaller() bool {
	id := currentID()
	return id != 0 && id == b.id.Load()
}

// Close ends the thread once its present piece is done.
func (b *Background) Close() { close(b.closed) }

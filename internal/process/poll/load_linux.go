package poll

import (
	"sync/atomic"
	"time"
)

const (
	// A thread's busy share is measured over so long, in percent.
	meterPeriod = 20 * time.Millisecond
	// The loop takes sets back while it stays below roomyShare, and beyond fullShare it keeps none that has work.
	roomyShare, fullShare = 50, 75
)

// meter measures the share of its time for which a thread does not sleep.
type meter struct{ began, idle time.Duration }

// read returns the share once in each period.
func (m *meter) read(at time.Duration) (share int32, isKnown bool) {
	period := at - m.began
	if period < meterPeriod {
		return 0, false
	}
	share, *m = int32(100*(period-m.idle)/period), meter{began: at}
	return share, true
}

// load is how busy the loop is. Only takeOn is for other threads.
type load struct {
	meter meter
	// share includes those of the sets that have come back since it was measured.
	share atomic.Int32
}

func (l *load) idledSince(began time.Duration) { l.meter.idle += now() - began }

// allowance is the cost of the clients that the loop may serve in this round.
func (l *load) allowance(at time.Duration) time.Duration {
	if share, isKnown := l.meter.read(at); isKnown {
		l.share.Store(share)
	}
	if l.share.Load() > fullShare {
		return 0
	}
	return light
}

// takeOn reports whether the loop has time for so much more.
func (l *load) takeOn(share int32) bool {
	before := l.share.Load()
	return before+share < roomyShare && l.share.CompareAndSwap(before, before+share)
}

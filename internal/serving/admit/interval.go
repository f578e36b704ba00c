package admit

import "time"

// interval is what happened in one period of measurement. It holds a round trip,
// and lasts until something is answered. So a stall is one long interval.
type interval struct {
	began, ended time.Duration
	// overtime is how far it has lasted beyond twice its due length.
	overtime time.Duration
	// These are costs: what was answered, the part of it that met next to no queue, and the most in flight.
	answered, unqueued, peak int
	// paths is the sum over what was answered.
	paths time.Duration
	// limited says that the credit was used up.
	limited bool
	// stoodFurtherOn says that its last reply had met a standing queue on the way.
	stoodFurtherOn bool
}

// extend reports whether it has had its due length.
func (w *interval) extend(now, due time.Duration) (over bool) {
	w.ended, w.overtime = now, max(now-w.began-2*due, 0)
	return w.length() >= due
}

func (w *interval) length() time.Duration { return w.ended - w.began }

func (w *interval) perSecond(count int) float64 { return float64(count) / max(w.length(), 1).Seconds() }

func (w *interval) rate() float64 { return w.perSecond(w.answered) }

// hadRoom reports that most commands met next to no queue.
func (w *interval) hadRoom() bool { return 2*w.unqueued >= w.answered }

// wasGrowing reports that commands waited only for the credit to grow, since the cluster had room for them.
func (w *interval) wasGrowing() bool { return w.limited && w.hadRoom() }

package sim

import (
	"bytes"
	"time"
)

// link is the way from one replica id to another.
type link struct {
	// A cut link loses frames. A held one keeps them until it is released.
	cut, held bool
	heldBack  []func()
	// slow is added to each frame's delay.
	slow time.Duration
	// bytesPerSecond, if set, is all that it carries. The last frame sent will have got through at busyUntil.
	bytesPerSecond int
	busyUntil      time.Duration
	// arrivesAt is when the last frame sent does.
	arrivesAt time.Duration
}

func (w *world) send(from, to int, frame []byte) {
	l := &w.links[from][to]
	if w.tap != nil {
		w.tap(from, to, frame)
	}
	if l.cut || w.chance(w.loss) {
		return
	}
	frame = bytes.Clone(frame)
	if l.bytesPerSecond > 0 {
		l.busyUntil = max(l.busyUntil, w.now) + time.Duration(len(frame))*time.Second/time.Duration(l.bytesPerSecond)
	}
	// A frame is addressed to a process: one that starts later never gets it.
	w.carry(l, w.addressee(to).inbox(from, frame))
	for _, zombie := range w.zombies {
		if zombie.id == to {
			w.carry(l, zombie.inbox(from, frame))
		}
	}
	if w.chance(w.duplication) {
		// Except this stray, which stands for anything delayed in a socket.
		w.after(w.upTo(100*ms), func() { w.addressee(to).inbox(from, frame)() })
	}
}

func (w *world) carry(l *link, deliver func()) {
	if l.held {
		l.heldBack = append(l.heldBack, deliver)
		return
	}
	at := max(w.now, l.busyUntil) + w.delay + l.slow + w.upTo(w.jitter)
	if !w.reorder {
		at = max(at, l.arrivesAt)
	}
	l.arrivesAt = at
	w.after(at-w.now, deliver)
}

// mend makes a link ordinary again.
func (w *world) mend(from, to int) {
	l := &w.links[from][to]
	heldBack := l.heldBack
	*l = link{arrivesAt: l.arrivesAt}
	for _, deliver := range heldBack {
		w.carry(l, deliver)
	}
}

// eachLink calls f for every ordered pair of different replicas.
func (w *world) eachLink(f func(from, to int)) {
	for from := range w.replicas {
		for to := range w.replicas {
			if from != to {
				f(from, to)
			}
		}
	}
}

package clock

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// listener is the first replica of five, whose own calendar is out by skew.
type listener struct {
	Clock
	now, skew time.Duration
}

// link is a peer whose calendar is out by skew. A beacon takes out to reach it, and its echo takes back.
type link struct{ skew, out, back time.Duration }

// listen hears those peers for a while, and returns how far stamps were ahead of true time, at most and at the end.
func (l *listener) listen(d time.Duration, links ...link) (most, last time.Duration) {
	most = -h
	for range d / readEvery {
		l.now += readEvery
		for i, p := range links {
			theirs := noon + command.Time(l.now-p.back+p.skew)
			l.Heard(1+i, Reading{Wall: theirs}, l.now)
			l.Echoed(1+i, theirs, l.now-p.back-p.out, l.now)
		}
		wall := noon + command.Time(l.now+l.skew)
		l.Advance(noon, wall, l.now)
		last = time.Duration(l.Stamp(noon, wall, l.now)-noon) - l.now
		most = max(most, last)
	}
	return most, last
}

func newListener(skew time.Duration) *listener {
	return &listener{Clock: New(5, readEvery), now: 10 * s, skew: skew}
}

// With two fast clocks, the top of the majority's bracket is set by the slowest echo of the other three.
func TestPeersThatStartSlowlyLetNoFastClockAhead(t *testing.T) {
	for _, fast := range []time.Duration{60 * ms, 300 * ms, 2 * s, h} {
		for _, stall := range []time.Duration{70 * ms, 400 * ms, 900 * ms} {
			l := newListener(fast)
			alsoFast, right, starting := link{fast, ms, ms}, link{0, ms, ms}, link{0, stall, ms}
			l.listen(3*s, alsoFast, right)
			if most, last := l.listen(3*s, alsoFast, right, starting, starting); most > 0 || last < -ms {
				t.Errorf("two clocks are %v fast, and two peers stall for %v: stamps led by up to %v, and by %v in the end", fast, stall, most, last)
			}
		}
	}
}

func TestAFastClockBehindSlowLinksErrsBehind(t *testing.T) {
	far := link{0, 400 * ms, 20 * ms}
	if most, last := newListener(h).listen(5*s, far, far, far, far); most > 0 || last != -far.back {
		t.Errorf("stamps led by up to %v, and by %v in the end", most, last)
	}
}

func TestARightClockIsBelievedAgain(t *testing.T) {
	far := link{0, 80 * ms, 80 * ms}
	for name, c := range map[string]struct{ own, peers time.Duration }{
		"after it was fast":                     {h, 0},
		"after a bare majority with slow peers": {0, -h},
		"after peers that were a little slow":   {0, -20 * ms},
	} {
		l, near := newListener(c.own), link{c.peers, ms, ms}
		l.listen(3*s, near, near)
		l.skew = 0
		if _, last := l.listen(5*s, far, far, far, far); last != 0 {
			t.Errorf("%s, its stamps are out by %v", name, last)
		}
	}
}

// Nothing tells its calendar from a fast one, and the peers' readings are too old to stamp by.
func TestAStartBehindVerySlowLinksWaitsUntilItsCalendarIsBelieved(t *testing.T) {
	l, far := newListener(0), link{0, 1500 * ms, 1500 * ms}
	if _, last := l.listen(5*s, far, far, far, far); l.Settled() {
		t.Errorf("it would use stamps that are out by %v", last)
	}
	if _, last := l.listen(time.Minute, far, far, far, far); last != 0 || !l.Settled() {
		t.Errorf("after a minute its stamps are out by %v; it would use them: %v", last, l.Settled())
	}
}

// The cluster's time is that of the middle calendar, and links are quick. So there is nothing to wait for.
func TestWrongCalendarsAreNotTakenForSlowLinks(t *testing.T) {
	l, fast, right := newListener(-h), link{h, ms, ms}, link{0, ms, ms}
	if _, last := l.listen(5*s, fast, fast, right, right); last < -ms || last > 0 || !l.Settled() {
		t.Errorf("its stamps are out by %v; it would use them: %v", last, l.Settled())
	}
}

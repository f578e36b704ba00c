package admit

import (
	"cmp"
	"time"
)

const (
	// longestBaseline is the slowest cluster that is allowed for. A round trip of over stalledTrip is of a stall, unless such keep coming.
	longestBaseline, stalledTrip = time.Second, 150 * time.Millisecond
	// With next to nothing in flight, the baseline rises by a baselineStep'th of the difference in an interval.
	baselineStep = 16
	// Drains begin when the cluster's time passes a multiple of drainPeriod, and leave drainedTrip of work in flight.
	// A slow cluster skips some, so that they are drainSpacing of its round trips apart, or else mostPeriods.
	drainPeriod, drainedTrip, drainSpacing = 500 * time.Millisecond, 2 * time.Millisecond, 64
	mostPeriods                            = 8
	// One whose round trips are as long as a stall still leaves leastSpacing of them.
	leastSpacing = 16
	// longestHold is the most that a process which is drained waits for the others.
	longestHold = 60 * time.Millisecond
)

// baseline is the cluster's own round trip. Behind a backlog it cannot be seen, since a long round trip may be
// a queue or a slow disk. So a process that is short of credit now and then drains what it has in flight, and times
// the next command. All do so at the same moments. One that drained alone would take the others' queue for distance.
type baseline struct {
	trip time.Duration
	// seconded is a second opinion: what the latest drain found, or what a guess has replaced.
	// The next drain moves the trip only as far as that agrees.
	seconded time.Duration
	// least is the shortest for a long while. It sets the spacing of drains, which a wrong baseline must not change.
	least time.Duration
	// guessed means that the trip has been raised, and no drain of all processes has confirmed it.
	guessed bool

	// doubted means that one drain has already looked into the guess.
	doubted bool

	drain drainKind
	// The latest drain began at drainedAt. It is given up at drainsUntil, unless that is zero, for what is in flight may be stuck.
	drainedAt, drainsUntil time.Duration
	// It lasts until heldUntil, lest the first process that is drained make a queue for the others to time. found is its shortest round trip.
	heldUntil, found time.Duration
}

type drainKind byte

const (
	notDraining drainKind = iota
	drainingAlone
	drainingTogether
)

// beginDrain takes the round trip that what is in flight is expected to have.
func (b *baseline) beginDrain(now time.Duration, kind drainKind, trip time.Duration) {
	if b.least > stalledTrip && now-b.drainedAt < leastSpacing*b.least {
		return // a drain takes two round trips, so a distant cluster would do little else
	}
	if b.drain == notDraining && (kind == drainingTogether || now-b.drainedAt >= b.spacing()) {
		b.drain, b.drainedAt, b.drainsUntil = kind, now, now+2*max(trip, tightTrip)
		b.heldUntil, b.found = now+min(max(trip, tightTrip)*3/2+tightTrip, longestHold), longestBaseline
	}
}

// time takes a sample, and reports whether it has set the baseline.
func (b *baseline) time(now, trip time.Duration) bool {
	if b.trip > 0 && (b.drain == notDraining || now-trip < b.drainedAt) {
		return false
	}
	if b.found = min(trip, cmp.Or(b.found, longestBaseline)); b.drain == drainingTogether && now < b.heldUntil {
		return false
	}
	if trip = b.found; b.drain == drainingAlone {
		b.guess(trip)
		b.doubted = true
	} else {
		if b.guessed {
			b.least = trip
		}
		b.trip, b.seconded, b.guessed = median(cmp.Or(b.trip, trip), b.seconded, trip), trip, false
	}
	b.drain, b.least = notDraining, min(b.trip, cmp.Or(b.least+b.least/4, b.trip))
	return true
}

func (b *baseline) guess(trip time.Duration) {
	b.trip, b.seconded, b.guessed = trip, min(b.seconded, b.trip), 2*trip > tightTrip
	b.doubted = false
}

// lower takes a round trip that has lately not been exceeded.
func (b *baseline) lower(trip time.Duration) {
	b.trip, b.seconded = min(b.trip, trip), min(b.seconded, trip)
	b.least = min(b.least, trip)
	b.guessed = b.guessed && 2*b.trip > tightTrip
}

// periodsApart is how many there are from one drain to the next. It is a power of two, so that all processes' coincide.
func (b *baseline) periodsApart() (periods int64) {
	for periods = 1; time.Duration(periods)*drainPeriod < drainSpacing*b.least && periods < mostPeriods; {
		periods *= 2
	}
	return periods
}

func (b *baseline) spacing() time.Duration { return time.Duration(b.periodsApart()) * drainPeriod / 2 }

func median(a, b, c time.Duration) time.Duration { return max(min(a, b), min(max(a, b), c)) }

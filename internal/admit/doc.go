// Package admit decides which commands a process takes on, and when. An edge
// and a replica each have one [Queue]. It does no I/O and reads no clock, so the
// simulator runs it.
//
// Commands wait in their connection's [Source]. Users take turns, and within a
// user its sources do (queue.go). A command leaves when there is credit, which
// limits what is in flight to what the cluster answers in a fraction of its
// callers' patience (credit.go). One that can no longer be answered in time is
// refused instead, and so charges nothing.
//
// Most callers never say how long they wait. They get the default deadline, unless
// the process is overloaded: then they get a short one, until refusals cease.
// Overloaded means that the wait is heading past the default deadline, although
// the cluster is answering as fast as it lately has (forecast.go). So a stall or
// a slow spell is waited out, and a burst is shed before its callers give up and
// send it again.
//
// A bulk loader makes a long queue on purpose, and is happy to wait in it. It is
// known by how it sends (habit.go), and is slowed instead of refused.
package admit

import "time"

// The timings of admission.
const (
	// DefaultDeadline is for callers that name none.
	DefaultDeadline = time.Second

	// window is the period over which rates and waits are measured. A trend must
	// hold for trendWindows of them, so that one clump of requests is no trend.
	window       = 20 * time.Millisecond
	trendWindows = 4
	// horizon is how far ahead a trend is followed. With the default deadline, a
	// quarter more than the cluster can take is overload at once.
	horizon = 4 * time.Second
	// spell is how long overload, or a trial of more credit, lasts at least.
	spell = 200 * time.Millisecond
	// aftermath is how long after overload gateways may still be reconnecting.
	aftermath = 5 * time.Second
	// memory is how long the best rate is remembered, at least.
	memory = 1500 * time.Millisecond

	// Credit aims at a round trip between these. Two short ones, for a command
	// that follows another on its key, fit in a gateway's 20 ms. The long one
	// gives the most throughput.
	shortTrip, longTrip = 7 * time.Millisecond, 100 * time.Millisecond

	// SweepEvery is how often the owner of a queue that is not empty must call Tend.
	SweepEvery = 5 * time.Millisecond
)

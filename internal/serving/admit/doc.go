// Package admit decides which commands a process takes on, and when. An edge, a
// replica and a Go client each have one [Queue]. It does no I/O and reads no clock,
// so the simulator runs it. docs/internals/overload.md has the rules in words.
//
// What is inside the cluster can be neither refused nor overtaken. So a backlog is kept here:
//
//   - queue.go, turns.go: it holds each submission as one [Run]. Tenants take turns, then their users, and then their connections.
//   - credit.go: so much may be in flight that it queues further on for a few milliseconds, by what the replies say.
//     By part.go each user is sure of an equal part of that, and on an edge calls.go limits the scripts of patient callers as well.
//   - standing.go: a queue whose commands keep leaving it old is overloaded, unless the cluster is in arrears.go with it.
//     blame.go says which users then are. side.go puts a runner's queue under the same rule.
//   - deadline.go: a command that has waited too long is refused, and charges nothing. That
//     is a few milliseconds if its user is overloaded, and never if its caller is patient.
//   - reading.go: a front end that reads sockets refuses what is too old before it gets here.
//   - pipe.go: patience is declared, but for one fixed rule.
package admit

import "time"

const (
	// SweepEvery is how often the owner of a queue that is not empty must call
	// Tend. A refusal can be this late, which a gateway's 20 ms allow for.
	SweepEvery = 5 * time.Millisecond

	// intervalLength is the shortest period over which rates, round trips and ages are measured.
	intervalLength = 20 * time.Millisecond
	// memory is how long an idle user is remembered, at least.
	// It outlasts a stall of timeouts.DefaultDeadline.
	memory = 1500 * time.Millisecond
)

// Package admit decides which commands a process takes on, and when. An edge
// and a replica each have one [Queue]. It does no I/O and reads no clock, so the
// simulator runs it. docs/internals/overload.md has the rules in full.
//
// There are five parts, one to a file:
//
//   - turns.go: users take turns, and within a user its connections do. A turn
//     is measured in [command.Command.Cost].
//   - credit.go: only so much may be in flight. What waits inside the cluster can
//     be neither refused nor overtaken, so a backlog is kept here instead.
//     By part.go, each user is sure of an equal part of it. On an edge, calls.go
//     limits the scripts of deep pipelines as well. By courtesy.go, loaders get less while other users are slow.
//   - deadline.go: a command that has waited too long is refused, and charges
//     nothing. A deep pipeline that names no deadline may wait for any time.
//   - inflow.go: a pipeline is deep if its backlog is long, and was sent at once.
//     By gateway.go, the backlog of a connection that sends at its own pace is not.
//     Nor, by newcomers.go, is what gateways have kept while they had no connection.
//   - overload.go: a user that asks for more than the cluster can give it may
//     wait only a few milliseconds, for half a second. Its front end helps to refuse.
//
// Whether a command is refused depends on its own wait and on its own user, and
// on no verdict about anybody else.
package admit

import "time"

const (
	// SweepEvery is how often the owner of a queue that is not empty must call
	// Tend. A refusal can be this late, which a gateway's 20 ms allow for.
	SweepEvery = 5 * time.Millisecond

	// intervalLength is the period over which rates and round trips are measured. It
	// holds several round trips.
	intervalLength = 20 * time.Millisecond
	// steadyIntervals in a row make a trend. Requests come in clumps, and a clump of
	// up to 40 ms touches three intervals.
	steadyIntervals = 4
	// memory is how long the best rate and an idle user are remembered, at least.
	// It outlasts a stall of timeouts.DefaultDeadline.
	memory = 1500 * time.Millisecond
)

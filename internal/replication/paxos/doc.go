// Package paxos is a variant of Generalized Paxos. Replicas agree on a command history: a
// sequence in which neighbours that commute may be swapped. To this package a command is
// only bytes, with the keys that it uses ([Commands]). The example replicates a small state
// machine with it, and docs/internals/protocol.md has the argument in full. The numbers
// here are for five replicas.
//
// # Two ways to be chosen
//
// Every replica proposes batches of commands in a lane of its own. Every acceptor votes on
// every batch, with one bit for each command. The bit says clean if the command conflicts
// with nothing that the acceptor has voted on and not yet seen settled.
//
//	proposer ──batch──▶ acceptors ──votes──▶ proposer      four clean votes: chosen, in two delays
//	                        │
//	                        └──votes──▶ coordinator ──extension──▶ acceptors ──▶ learners
//	                                                       three acceptances: chosen, in four
//
// The first line is the fast ballot. It needs no coordinator, and gives a command no place
// in any sequence. The second is a classic ballot, which always runs beside it. Its
// coordinator turns the votes into extensions of one agreed sequence, the base. An extension
// orders the commands that collided, and settles those that did not, so that acceptors can
// forget them.
//
// The two agree because a coordinator puts first whatever has two clean votes. Of any three
// voters that it has heard, two are among the four of a fast quorum. So nothing that conflicts
// with a command chosen fast can get ahead of it, unless it was in the base of one of those votes,
// and a learner waits for that base.
//
// The votes also check a batch's stamp. If that is old, whatever has not been answered
// runs at the time of its extension instead (time.go).
//
// A barrier conflicts with everything, so every replica reaches it in the same state. That
// is what a checkpoint saves (cover.go), and the way in for a replica that has just started.
//
// This differs from Lamport's protocol in three ways. A collision does not end the fast ballot.
// An acceptor does not append a command that conflicts with one in flight, but votes it
// unclean, as in generic broadcast and CURP. And a coordinator settles every command in the
// end. docs/internals/by-example.md shows each case, message by message.
//
// # Where things are
//
// Each role is a type that owns its state:
//
//	proposer.go      numbers this replica's batches
//	receiver.go      takes each lane's batches in order; description.go spares it reading them
//	acceptor.go      promises and accepts; votelog.go and pending.go are its fast votes
//	coordinator.go   turns votes into extensions; stamps.go and closing.go judge their time
//	election.go      is phase 1, with campaign.go; patience.go replaces a useless coordinator
//	learner.go       grows the base; fastlearner.go counts clean votes
//	log.go           the recorder seals what must outlast a crash
//	health.go        who is alive and caught up, with package liveness
//	membership.go    starting, with package rejoin; detour.go gets round a broken link
//	sentry.go        stops a replica whose past is contradicted
//
// They work on the unsettled batches (lane.go), and a [Node] passes results between them:
//
//	fast.go          the votes on a batch
//	classic.go       a ballot, from its promises to its acceptances
//	learn.go         what the owner must apply
//	epoch.go         a change of the voters
//	heartbeat.go     what makes up for lost messages
//
// # Driving a Node
//
// A Node does no I/O, reads no clock, and never calls its owner. The owner feeds it frames and the
// time, and takes away frames to send, records to log, and commands to apply:
//
//	node.Allow(capacity)
//	node.SetTime(time)
//	node.Tick(now)
//	node.Step(now, from, frame) // any number
//	node.Flush()
//	send(peer, node.Outbox(peer))
//	write(node.Seal())          // and, once that is durable, node.Synced()
//	apply(node.LearnOrdered())
//	apply(node.LearnFast())
//
// Left to the owner are snapshots, and serving history that is already
// settled (history.go): a Node forgets a batch the moment it is.
package paxos

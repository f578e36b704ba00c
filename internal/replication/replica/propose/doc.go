// Package propose is a replica's request path: it takes commands from the clients' queue,
// proposes them in batches, and delivers their replies.
//
// The replica sees only a Path (path.go), and the Path sees the replica only as a Host (host.go).
// It is deterministic, and belongs to the replica's loop. A command goes
//
//	clients ─▶ intake ─▶ paxos ─▶ executor ─▶ flights ─▶ clients
//	            │  ▲
//	            ▼  │
//	           lookups ◀── waiting, yielding
//
// Each part alone changes its fields:
//
//	clients   clients.go   the queue, the runner of scripts (calls.go), and the delivery of replies
//	intake    intake.go    from the queue's runs (runs.go) into batches, as credit and room (unsettled.go) allow
//	lookups   lookups.go   commands that wait for a look at their keys, near a bound or a share
//	waiting   waiting.go   those that wait for a claim on a share (claiming.go), or for a probe (probes.go)
//	yielding  yielding.go  writes that wait for a script
//	flights   flight.go    the proposed batches, and who waits for them
//
// conflicts.go tells the protocol which commands conflict, slots.go turns away those of other
// groups, and loaders.go keeps deep pipelines waiting from one incarnation to the next.
package propose

// Package session gets commands to the cluster and their answers back, at
// most once each, whichever replicas fail. It is all the logic of an edge and
// of the Go client, with no I/O, clock or goroutine: commands, replies, link
// events and the time go in, and [Client.Flush] returns what to send.
//
// Nearly every command takes the common way, on which it has no record, timer or copy of its own:
//
//		queue ──▶ packer ──▶ pack ──▶ link ──▶ receiver ──▶ its source
//		                      ▲                   │ anything but a short outcome in time
//		                      └───── strays ◀─────┘
//
//	  - intake.go: it waits in an [admit.Queue], which refuses it, before it costs a replica anything, if it cannot be answered in time.
//	  - packer.go: when credit and the pace allow, it is encoded straight into a pack (pack.go).
//	  - session.go: a write gets a number in a client session. The state machine runs each number once, so copies are harmless.
//	  - order.go: if its source wants order, it names the commands that must run before it.
//	  - clock.go, dates.go: a try with an id or a hold is dated, by the cluster's time when it came.
//	  - guests.go: on an edge, a user who needs more than a little has sessions, and a part of the links, of its own.
//	  - links.go: packs go to the healthy replicas in turn, by distance.go to the near ones, and by lag.go to those that keep up. A script goes to its key's replica.
//	  - receiver.go: an outcome goes to its source, and ledger.go gives back what its run has held.
//
// A command that is refused, or whose pack is late or lost, leaves its pack and becomes a stray (stray.go):
//
//   - hedge.go: if its replica goes quiet while others answer, all that waits there is copied to one of those, under a budget.
//   - settle.go, retry.go: the first outcome wins. A refusal is passed up only if no copy can have run or still
//     run. Otherwise the client keeps trying until its deadline, and then says UNKNOWN.
//   - withdraw.go: if the refusal would only be repeated, the client has the replicas settle whether a copy ran.
//   - mend.go: one that has predecessors goes again only behind them, and is refused only after them.
//   - moved.go: one whose slot has gone to another group is handed back.
//
// Only the cluster that most of the addresses lead to is used at all (cluster.go, copies.go). If writes
// do nothing but fail, the client says that it is not ready (ready.go). spec/packs.pml models order and retries.
//
// A link may lose, delay and reorder packs, and repeat replies. It must not
// deliver a pack of commands twice: one delivery might be refused while the
// other runs.
package session

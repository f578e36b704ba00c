// Package replica wires the protocol, the state machine, the log and the
// snapshots into one replica.
//
// A Node is that wiring, and is deterministic: it is given frames, commands
// and the time, and asks its Env to send frames and to run blocking disk work
// in the background. The simulator runs Nodes. A Server runs one on real
// sockets, disks and clocks, with one goroutine that calls Node.Turn.
//
// A Node lasts for one incarnation. Installing a snapshot, or erasing a damaged
// folder, ends it with ErrReopen; the next is opened from the disk like any
// other. So there is one way to recover, and every start tests it.
//
//	open.go      from a folder to a running Node
//	node.go      one turn of the loop
//	intake.go    clients' commands: queues, fairness, overload
//	flight.go    proposed batches, and their replies
//	logger.go    group commit, and the room that is left
//	capture.go   barriers and checkpoints
//	history.go   catching up from a peer's log
//	transfer.go  catching up from peers' snapshots
//	beacon.go    clocks, digests and cluster names, compared with the peers'
//	bounds.go    how --max-disk and --max-memory are shared out
package replica

// Package replica wires the protocol, the state machine, the log and the
// snapshots into one replica.
//
// A Node is that wiring, and is deterministic: it is given frames, commands
// and the time, and asks its Env to send frames and to run blocking disk work
// in the background. The simulator runs Nodes, and so does a driver.Server.
//
// A Node lasts for one incarnation. Installing a snapshot, or erasing a damaged
// folder, ends it with shared.ErrReopen; the next is opened from the disk like any
// other. So there is one way to recover, and every start tests it.
//
// # The packages
//
// Each imports only those above it in this list.
//
//	propose    the request path: from the queue of commands into batches, and their replies back
//	datadir    formatting a folder, and its small files
//	shared     what all parts share: settings, the Env, the time, the standing, the end
//	system     default settings, clocks and cores of a real machine
//	frames     what replicas send each other
//	discovery  finding the cluster, for whoever is not among its newest voters
//	localcopy  the replica's own copy: the log, cuts, applying, catching up
//	joining    who the peers are, how to reach them at a start, and the time
//	members    changes of the voters, and healing
//	replica    this one
//	offline    init, restore, promote and salvage
//	driver     goroutines and sockets around a Node
//
// # The Node
//
// It opens its parts (open.go) and gives them their turns (node.go), as a voter (role.go) or as a
// follower (follower.go). The parts never see it, but for a few methods (hosts.go). A command goes
//
//	source ─▶ propose ─▶ paxos ─▶ Applier ─▶ executor ─▶ propose ─▶ source
//	                      │ ▲
//	                      ▼ │
//	               Log, and the peers
//
// What needs many parts at once is here: entering an epoch (epoch.go), both sides of a split
// (split.go, child.go) and of following (source.go, reader.go), requests that wait for a barrier
// (requests.go, activation.go), and telling how the replica is (ready.go, status.go, report.go).
package replica

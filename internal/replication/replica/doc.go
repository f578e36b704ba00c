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
// # The parts
//
// A Node does nothing itself but open its parts (open.go) and give them their turns
// (node.go). Each part is a type that alone changes its fields. It is given the parts
// that it needs, which are all above it in this list, and never the Node.
//
//	life        life.go      what all share: the time, the standing, background work, the end
//	sender      frame.go     frames for the peers
//	path        propose/     from the queue of commands into batches, and their replies back
//
// The holding (holding.go) keeps a copy of the state, whoever the members are:
//
//	logWriter   commit.go    the log, and group commit
//	savedState  saved.go     cuts, and what they free
//	room        room.go      whether the log and the executor can take more
//	barriers    barrier.go   when the state is cut, and on a voter when a barrier is due
//	place       place.go     the slots that the cluster owns; split.go and child.go change them
//	applier     learn.go     from what the protocol has chosen to the executor
//	fetcher     catchup.go   catching up from the log of one of its donors.go, or in transfer.go from its state
//	scrubber    scrub.go     finding damage to the label and the log
//
// The rest depends on the Node's role (role.go). A follower is in follower.go, and its promotion in standby.go. A voter has these:
//
//	referee     digest.go    whether the state is the same as the peers', and what follows if not
//	donor       donate.go    serving peers that are catching up, and its followers.go
//	readiness   ready.go     why writes cannot succeed, when they cannot
//	reporter    report.go    the log lines for an operator
//
// A change of members (change.go, or heal.go) gets the next voters ready (muster.go, candidate.go), and each
// Node takes its new seat (seat.go) at the Stop (epoch.go). Whoever is not among the newest voters finds them by scout.go,
// and whoever has no usable folder finds its cluster by blank.go.
//
// Beside them stand a paxos.Node, an executor.Executor and a beacon.Exchange. A command goes
//
//	source ─▶ path ──▶ paxos ─▶ applier ─▶ executor ─▶ path ─▶ source
//	                    │ ▲
//	                    ▼ │
//	            logWriter, and the peers
//
// standing.go says what a Node can hold, package bounds how --max-disk and --max-memory are
// shared out, and package timeouts has every wait. formats.go takes a replica through an upgrade,
// halt.go through a bug in the machine, and detour.go takes its start round a broken link.
//
// The shell around a Node is server.go, service.go, splitting.go, browse.go, mailbox.go and realenv.go.
package replica

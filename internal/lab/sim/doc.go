// Package sim runs whole clusters inside one goroutine: the production
// replica.Node, log, snapshots and client logic, on a fake network, clock and
// disk. Everything follows from a seed, so a failure can be replayed:
//
//	go run ./internal/lab/sim/simulate -seed 1234 -trace
//
// A run has three acts (campaign.go). First clients send colliding commands
// while faults strike (faults.go). Then only a majority is healed, and must
// answer. Then everything is healed, and every replica must rejoin and save
// the same checkpoint. Throughout, the oracle compares what the replicas learn
// with the plain histories of package cstruct (oracle.go), and at the end what
// the clients saw must be linearizable (judge.go). A replica has no hooks for this:
// the oracle reads its log, at the level trace (observe.go).
//
// Each command must also run at a time that fits when it was proposed (times.go).
//
// Now and then a run rehearses the loss of a minority of its disks, on copies of the
// others (durability.go). With -losses, a seed is about that alone (losses.go).
//
// A few seeds end with a cluster whose store is full (crowded.go), whose disks are
// rolled back (rollbacks.go), or whose replicas abstain by mistake (abstentions.go).
//
// A quarter of the seeds of every kind begin in the oldest format, and most of those
// activate the newest while the faults strike (upgrades.go).
//
// With -scripts, half the commands reach the store as scripts or hashes (scripts.go).
//
// With -tenants, two tenants take their shares of a full store (tenants.go).
//
// With -followers, the cluster has followers, which meet faults of their own (followers.go).
// With -members, they become its voters, and faults are aimed at each step of that (members.go).
// With -splits, they become new groups (splits.go). -plans adds changes of plans and of voters, listings and flushes (splitadmins.go).
//
// With -splits, followers become groups of their own (splits.go), behind edges that route (stores.go).
//
// With -accounts, most commands are on accounts, through storms, a full store, changes of voters and splits (accounts.go).
//
// With -hostile, a seed has another first act (hostile.go). Most fill a store of
// real size, and then meet hostile clients (siege.go), a thin link (thin.go) or a
// change of the bounds.
package sim

// Package script runs what the state machine must not: Lua scripts, and the commands
// of Redis's strings, hashes, lists and sorted sets.
//
// Such a command travels as a [command.Call]. The replica that gets it reads the keys that
// it declares into a [draft.Draft], runs it there on a worker, and proposes the result as
// a commit: these writes and this reply, if those keys are still as they were read.
//
//	         ┌──────────── the keys had changed ◀─────────────┐
//	         ▼                                                │
//	call ─▶ wait for its keys ─▶ read ─▶ run ─▶ commit ─▶ Paxos ─▶ reply
//	          the loop         executor  worker
//
// So only one process ever runs a script, which need be neither quick nor deterministic,
// and the log holds only its effects. All that makes this safe is in the commit. The
// rest is for speed: edges send a key's calls to one replica, whose [Runner] runs all that
// wait for the key in one draft, each on the result of the last.
//
//   - program.go: what a call carries, and how a front end makes one.
//   - runner.go, waiting.go: which calls run when, and what becomes of their commits. An [admit.SideQueue] says when too many wait.
//   - worker.go: one run of one command. keyspace.go: what it may do to its keys.
//   - scouting.go: how it finds out which holds and ids a script names.
//   - undeclared.go: how a call comes by the keys that its client did not declare. reach.go: which scripts may need that.
//   - cache.go: the scripts that a front end knows by their hashes. Package library adds those of other processes.
package script

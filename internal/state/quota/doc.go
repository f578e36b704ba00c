// Package quota is the replicated state machine: it runs the commands of package
// command on counters, rate limits, holds, TH.ONCE ids and client sessions. It does
// no I/O, reads no clock, and depends on no scheduling. A crew may run its accounts' lanes side by side: see ahead.go.
//
// A [Machine] passes barriers, and is saved and loaded. Its [Applier] runs batches of commands, and its [Browser]
// answers scans and listings. It joins these packages, each of which uses only those above it:
//
//	deadlines  the amounts that a counter has on hold, by their ends
//	record     what each kind of record holds
//	meter      the arithmetic of buckets and windows
//	books      what a key has used under a plan
//	entry      the saved state
//	price      what a record counts for, and what a command can add
//	capacity   the configuration, and how the bounds are divided
//	changes    what commands have changed, for a checkpoint
//	replies    client sessions
//	store      the records in memory: loading, counting and sweeping them
//	accounts   the commands on accounts, which use nothing below this line
//	txn        the command in hand
//	money      checks, holds and spends
//	eval       all other commands, and the commits of scripts
//	draft      a script's private copy of a few keys
//	room       whether a command may be proposed
//
// # Commuting
//
// Replicas apply commands that do not conflict in different orders, so either
// order must give the same state and the same replies. On one key, reads
// commute with reads and blind adds with blind adds ([command.Command.Touches]).
// Three rules keep that true in the presence of time:
//
//   - A command has one time: the highest of its stamp, the times of the last writes
//     to its keys, and the agreed clock, which only a barrier moves. See txn/time.go.
//   - Reads and adds never record a time. One that finds a deadline between
//     the key's time and its own does nothing and answers Again; its proposer
//     sends it again as a write ([command.Command.Strict]).
//   - What ended by the agreed clock is absent, whether or not this replica has
//     reclaimed it yet. So sweeping is local, lazy and invisible.
package quota

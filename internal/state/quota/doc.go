// Package quota is the replicated state machine: it runs the commands of package
// command on counters, rate limits, holds, TH.ONCE ids and client sessions. It does
// no I/O, reads no clock, and depends on no scheduling.
//
// A [Machine] applies commands, and lists what they changed as entries for a
// checkpoint ([Entry]). An [Admission] decides, before a command is proposed, whether
// the bounds have room for it. A [Draft] is a private copy of a few keys for a script.
//
// # Commuting
//
// Replicas apply commands that do not conflict in different orders, so either
// order must give the same state and the same replies. On one key, reads
// commute with reads and blind adds with blind adds ([command.Command.Touches]).
// Three rules keep that true in the presence of time:
//
//   - A command has one time: the highest of its stamp, the times of the last writes
//     to its keys, and the agreed clock, which only a barrier moves. See time.go.
//   - Reads and adds never record a time. One that finds a deadline between
//     the key's time and its own does nothing and answers Again; its proposer
//     sends it again as a write ([command.Command.Strict]).
//   - What ended by the agreed clock is absent, whether or not this replica has
//     reclaimed it yet. So sweeping is local, lazy and invisible.
package quota

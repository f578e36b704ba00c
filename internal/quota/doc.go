// Package quota defines the commands, says which of them conflict, and runs
// them. It does no I/O, reads no clock, and depends on no scheduling.
//
// # Commands and replies
//
// A [Command] is the byte string that the log and the wire carry. It is one
// [Op], or a group of them ([AppendGroup]), perhaps behind a TH.ONCE id
// ([AppendOnce]), perhaps behind a session's number ([AppendNumbered]). Front
// ends call [Command.Validate]; everything else trusts the result. A [Reply]
// is a RESP-like value.
//
// # Commuting
//
// Replicas apply commands that do not conflict in different orders, so either
// order must give the same state and the same replies. On one key, reads
// commute with reads and blind adds with blind adds ([Command.Touches]).
// Three rules keep that true in the presence of time:
//
//   - A command's time is the highest of its stamp, the time of the last write
//     to its key, and the agreed clock, which only a barrier moves.
//   - Reads and adds never record a time. One that finds a deadline between
//     the key's time and its own does nothing and answers Again; its proposer
//     sends it again as a write ([Command.Strict]).
//   - What ended by the agreed clock is absent, whether or not this replica has
//     reclaimed it yet. So sweeping is local, lazy and invisible.
package quota

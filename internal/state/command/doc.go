// Package command is the language that every part of Tallyhouse shares: how commands
// and replies are encoded, which commands are valid, and which of them conflict. It
// holds no state. Package quota gives the commands their meaning.
//
// # Commands and replies
//
// A [Command] is the byte string that the log and the wire carry. It is one
// [Op], or a group of them ([AppendGroup]), perhaps behind a TH.ONCE id
// ([AppendOnce]), perhaps behind a session's number ([AppendNumbered]). Front
// ends call [Command.Validate]; everything else trusts the result. A [Reply]
// is a RESP-like value. A [Reader] takes either apart.
//
// # Conflicts
//
// Two commands conflict if their order can matter, and only such commands have to be
// applied in one order everywhere. On one key, reads commute with reads and blind adds
// with blind adds. Any other two uses of a key conflict. [Conflicts] is the definition,
// and [Command.Touches] lists what the protocol needs to work it out quickly.
package command

// Package order keeps one connection's commands in order on each key.
//
// Most commands need nothing from it, since their backend keeps the order: an edge that of all that it can chain, and
// a replica that of plain writes. Those pass the [Gate], and leave no trace in it (pass.go).
//
// Any other command gets a [Ticket], and holds back the later ones on its keys until it is answered. That goes even for commands
// that commute. Two reads in flight together may show a new value and then an old one, and of two adds another
// client may see only the second. So that a hot key does not cost a round trip for each, the commands that wait
// go as one: a sum of adds, a single read, or a transaction (join.go).
//
// The package does no I/O, and the same calls always give the same results.
package order

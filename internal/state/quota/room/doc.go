// Package room decides, before a command is proposed, whether the bounds and its tenant's share have room for it ([Admission]).
// That goes by a [Summary] of the machine where it can, and otherwise by a [Finder]'s look at the records.
package room

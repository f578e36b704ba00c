# 148. A merge kept a second copy of the state

**How it showed.** A tenant deleted the large values whose keys `SCAN` lists last, and wrote as many to keys
that it lists first. Every replica passed `--max-disk`. On volumes 5% larger all five exited, and could not start.

**The cause.** Room was kept for the difference between the state's size and the images', as if every chunk grew
alike. But a merge came to the grown chunks before the emptied ones. And the new values took next to no room
as deltas, and all of theirs as images, where they compressed too well to be stored compressed.

**The mend.** Every segment counts at its raw size (`checkpoint/room.go`). A chunk's new image is never larger than
its layers were, so no step of a merge, a repair or a fold takes more than it frees, in any order. The reserve
follows the largest chunk, and the segments that a merge has half passed. A state that is being fetched obeys the same rule.

Capping the growth at the state's size would have left more room. But that does not survive two merges:
the first may fill the last chunks, and the second the first ones.

**The tests.** `checkpoint.TestAStateThatMovesToEarlierChunksStaysInsideTheBound` and `TestNoPlacingOfValuesPassesTheBound`.

**The cost.** Compression saves writing, and no longer room. A full store whose keys compress to half now merges
about twice as often, like one whose keys do not compress. Not measured. No format changed.

**The attack.** Three replicas, from the least bounds to 1 GiB, with all keys in 32 chunks: values of 48 KiB that came, went and changed between random and constant, through wipes, rot, crashes and backups. No folder passed its bound.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.

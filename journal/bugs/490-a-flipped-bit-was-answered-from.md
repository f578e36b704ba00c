# 490. A flipped bit was answered from

**How it showed.** One bit of a counter flipped in one replica's memory. That replica answered with the wrong value, and the next write saved it. Only a comparison
with the others [showed it](142-copies-of-a-rotten-value-outvoted-the-sound-replicas.md), after the answers had gone out.

**The cause.** Nothing in memory had a check.

**The mend.** What a machine keeps is checked when it is read. A failed check ends the work in hand, its results are dropped, and the replica loads its folder again (`quota/guard.go`).

| what | its check |
|---|---|
| a record | 29 bits of XXH3 in its header. The end of a value over 4 KiB has a check of its own, which only those verify who read that far. Otherwise a thousand `EXISTS` in one command would read 48 MB. |
| the index | A sum for every 16 slots, and one for a segment's head. They are verified when a key is absent, and before slots move. A key that is found needs none, since a record that moves leaves no valid copy. |
| the holds' trees, sessions, pages of outcomes | One for each. A session that is not in its map is looked for in its chunk's list too. |
| unsaved changes | A CRC for each block, extended after every job, and verified when the block is saved. |
| the agreed clock and the hashes' keys | A second copy. |

A parity bit in each slot would have been simpler, but misses half of all damage wider than a bit, and a slot that is wiped.

**What is left** is [listed](../../docs/concepts/guarantees.md#memory-that-fails): above all, commands and replies on their way. No check in one process can cover its own arithmetic. That would take
answers that several replicas have each worked out and agree on. It stays a known issue, and the digests still find it afterwards.

**Tests.** `table/check_test.go` flips bits, garbles bytes and wipes words all over a table. `quota/guard_test.go` compares a harmed machine with a sound one. `sim/memory_test.go` asks a harmed
replica, and `flipBit` is among the simulator's random faults, where it excuses nothing. The planted bugs are in `memory.patch`.
The scrub's test now changes a record so that it passes its check, or it would no longer test the comparison with the disk.

**The cost.** Two bytes for each key, four for a hold or an id, and eight for a page of outcomes. The default bounds hold 29.6 million keys of 32 bytes, where they held 30.3, and still 22 million of 64.
No format changed. These are the microbenchmarks of `quota`, on a million keys and a very busy machine, so they are rough:

| the middle of three runs, in ns | before | after |
|---|---|---|
| an add | 158 | 155 |
| a debit | 147 | 195 |
| a debit with a number, as from an edge | 250 | 395 |
| a `TH.TAKE` | 547 | 571 |
| a hold, among a million on one key | 780 | 1,410 |
| a step of the sweep | 15,900 | 15,600 |

A page of `SCAN` takes a quarter to two thirds longer. A whole cluster was not measured.

**The attack.** Somebody else looked for a change without a seal, and for work that goes on with the results of a failed job, and found neither. No false alarm came in some thousands of fresh seeds, which fail on one, in the fuzzers,
or on real processes under faults. Full backups from before this change restore, with their holds and ids. Damage that is met during a load or in a script's draft ends the process, and not only its work.

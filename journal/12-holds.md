# A million holds on one key

**Problem.** A pool may have a million open holds. They may lapse in the same millisecond, or be dropped by one `DEL`. Neither may stop the replica, and the snapshot must come out the same whoever has tidied up how much.

**Options.** Only the last was built.

| | why not |
|---|---|
| a list inside the counter | Every command reads or copies all of it. |
| a heap by deadline | The first command after a mass lapse pops a million entries. |
| holds in their key's chunk | One chunk of tens of megabytes, where the others have 170 kB. |
| **a record for each hold, and a tree of sums for each key** | Two structures, and a rule for holds whose key is gone. |

Each hold is an ordinary record, so growth, capture and sweeping need nothing new. The counter points to a treap of amounts by deadline, in which a node knows its subtree's sum. Lapsing any number of holds cuts the tree along one path, and what is cut off goes on the free list whole. The tree is derived, so it is never saved.

`DEL` ends the key's *generation*, which leaves its holds' records orphaned for the sweeper. A capture must still save the holds that were owned at its barrier, so it notes the generations that end while it runs.

**Measured.** Settling a random hold and opening another, among a million on one key: 470 to 800 ns a command in three runs on a busy machine (`BenchmarkHolds`).

**What failed.** An orphaned record fooled the check for room: finding the hold, it took the key to exist, and admitted a `TH.RESERVE` of 0 that made a new key in a full store. The property test on the bound found it only when run 25 times longer than usual; its usual run now reaches that case.

**Known limit.** Tree nodes are reused, but their memory (56 bytes a hold, at the peak) is returned only when no key has a hold. Until then it counts against the bound.

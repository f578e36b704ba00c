# A lowered bound, a thin link, and commands that a proposer has not seen

The hostile tests of entry 56 found two defects in the new checkpoints and catch-up. Entry 52 had left two corners open.

## A lowered `--max-disk` was not kept

**Problem.** After a bound of 1 GiB was lowered to 16 MiB, a folder still held 35 MiB, and all 50 simulated seeds failed. There were four causes, of which the hostile test showed the first.

1. A log file went only when the log had been written through it. Two spare files of 8 MiB, and the rest of the one in use, take long to fill.
2. One old file can be larger than the whole new ring. It then left no room for the restatement that would release it.
3. Nothing asked for a cut, so an idle cluster would have stayed as it was.
4. The state file shrank only at a commit, and an idle cluster makes none.

| option | |
|---|---|
| Copy the needed part of the log into new files at the start | Needs more room first, and a way to switch from one set of files to another atomically. |
| Punch holes | The file's size stays, and not every file system can. |
| Remember the ring's size at the start, and allow that much for a while | A second crash forgets it. |
| **Cut off what is unwritten, and count an old file as one of the new size** | Needs no memory of anything. The ring has no more files than the new bound allows, and no new file is larger than an old one. |

A log beyond its bound now counts as pressed, so the replica cuts at the next barrier by itself. The store drops its spare deltas beyond the bound at the start. That is not done in `Open`, as we first had it: the tools that read a stopped replica's folder open it with the least bound, and must not write.

What remains: a replica that crashed with more unsettled batches than the whole new log holds cannot restate them. It needs one start with the old bound.

## Catch-up on a thin link

**Problem.** At 512 KiB a second, 7 of 50 seeds carried 12 to 19 MB for a state of 5.

The guess was that late parcels were asked for again. It was wrong. A donor keeps only so many deltas, about 40 at the least bounds, however small they are. The simulator's scrub cuts many times a second, so the changes to a fetched chunk were gone before the fetcher came back to it, and it was fetched whole again. An attack on the saved state had found the same, and a donor's scrub now rests while a peer is fetching.

| | seeds that fail | carried, in snapshots (2 are allowed) |
|---|---|---|
| with the rest taken out again | 7 of 50 | up to 3.3 |
| as it is | 0 of 300 | 0.9 to 1.4, over 100 seeds |

## Commands that a proposer has not seen

**Problem.** A claim ends when its own proposer has applied the command. Another proposer may not have, and gives the room away again. And proposers that are cut off hold sessions in flight while the others fill the sessions' part. Both are the same thing: a command that is admitted, and not settled.

**How far it goes.** Take the last base at which the store was below its limit. A proposer that has reached a later one refuses. What any other has added is unsettled in its own lane. So the excess is at most what all lanes may have unsettled. Entry 57 had capped that at half the memory for changes, but in bytes of changes, and a new session takes several times as much memory as it changes. Nothing was kept aside for it. In a test of admission alone the machine passed its bound. The folder has room for that, but the process need not, and a replica refuses to start with more keys than its bound.

| option | |
|---|---|
| Hold a claim until the command is settled | A second, tighter limit on the same thing. Under small bounds it stops commuting commands soon after the coordinator is lost, and it leaves the sessions' corner open. |
| Count one's own unsettled commands five times | Proposers judge at different bases, so it proves nothing. |
| **Count a command at the larger of its changes and its growth, and keep the lanes' cap aside** | No new limit. |

The room comes out of the buffers and the deltas, so as many keys fit as before. At the default bounds it is 63 MiB. `TestThePartsFitInsideTheBounds` shows that the sum still holds for all bounds.

What remains: a lane passes its cap by its last command. The margin covers that command's records, but not a long reply, nor a command too large for the margin whose keys are deleted on the way. That is a few hundred KiB a lane at most. It can matter only near the least bounds, and only with records, renewals, sessions and every lane full at once.

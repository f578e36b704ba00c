# Checkpoints of changes

**Problem.** Every checkpoint walked all keys on the apply loop, into the second of two fixed slots. With 20 million keys one was running 70 to 83% of the time, p99 reached 4.3 times the baseline on four cores, keys could fill under a third of the disk, and a catch-up that outlasted its checkpoint began again. Two workloads with keys of 55 and 60 bytes could not be loaded at all.

**What was built.** The loop appends each new value to a buffer. A barrier takes the buffer, a worker writes the last value of each name as a delta, and at rarer barriers a merge folds the deltas into the base. `internal/storage/checkpoint/doc.go` describes it. Entry 59 has the figures, and entry 58 the catch-up. This entry has the choices on the way, most of which were settled by argument and not by a run.

## Holds

A hold that lapses changes its counter, sweeps are local and lazy, and a counter and its holds lie in different chunks.

| option | why not, or why |
|---|---|
| Log sweeps as changes, so that files are an exact image of memory | Chunks from two donors no longer mix. With the counter of one that has not swept and the holds of one that has, the refund is lost. |
| Say in the counter up to what time holds were returned | The merge cannot drop a lapsed hold without rewriting a counter in another chunk. |
| Lapse holds at barriers, the same on every replica | Needs an agreed order over all holds, and a million may lapse at once. |
| **Save the balance as it would be if all holds lapsed** | A lapse then changes no entry. Loading takes the open holds off again. Nothing is left to refund twice. |

`DEL` drops a key's holds by giving up their *generation*, which was a local counter. It is now the nanosecond after the set's first hold, which every replica agrees on. `RESERVE`, `DEL`, `RESERVE` in one transaction have one stamp, so dropping a set moves the key's time on by that nanosecond.

The dropped holds must also leave the disk and the digest. Keeping them until their own deadline would have been simplest, but then `DEL` frees no room. Tombstones from the sweeper differ between replicas. So holds have the second half of the chunks to themselves, and a merge, which goes in order, knows every live set by then: 8 bytes for each counter that has holds. Replies kept for sessions go there for the same reason, and so no chunk grows with one session. Loading in that order also ended the second copy of all holds that loading used to keep.

## Merging in rounds

| option | |
|---|---|
| Merge whichever chunk is oldest, up to the newest delta | Half the writes for the same disk. But no two chunks are ever at one cut, so digests and backups need a pass of their own. |
| **Merge all chunks to one agreed cut** | The digest, the check of every file and the backup's cut come with the merge. |
| Append each delta to its chunks' own files | No dead parts of deltas on disk. But a merge then drops at once what a peer that is catching up is about to ask for. |

## One file of blocks

Entry 15 found that unlinking 80 MB held a log's sync up for 69 ms. Deltas and bases come and go all the time, so they share one file, whose blocks are handed out lowest first and reused. The catalog holds each index's checksum and the index each section's, so a lost write is found as well as a flipped bit, and no salt is needed.

## Repair

The plan was to fetch a damaged chunk from a peer. A running replica has a better source: its memory. That works with one replica, with rot on all five at once, and for a donor that is the only one with the newest state, and it costs no vote. The scrub needs the same copy anyway, to compare memory with the disk. Damage that is found at a start, when there is no memory to go by, is repaired from the peers as before.

## Memory for changes

A buffer that spills to disk between barriers would bound memory, but what it spills cannot be merged, so the disk would be the next thing to run over. Instead applying stops when the changes have their share. They can still run over by what has been proposed and not applied, so each lane counts the most that its unsettled commands could change, and not only their size.

## What failed

- A delta in which nothing changed is stretched to cover the next such delta, so that an idle cluster gathers none. After a catch-up the newest segment may be an empty one for a few chunks only, and stretching that claimed that no chunk had changed. The scrub, which the simulator runs three times a second, found it at seed 170.
- A donor that could be heard but not reached kept offering a cut that nobody else had, and the transfer waited for it (seed 1006). Offers now count only from donors that deliver.

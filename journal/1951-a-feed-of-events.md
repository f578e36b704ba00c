# 1951: A feed of events

## The problem

A provider must warn a customer at 80%, and explain a refusal an hour later. `status` has only the most refused keys, for each replica and for a short while.

## Where the feed lives

| option | |
|---|---|
| A log in the replica that answered | Free for the others. But it dies with its replica, and a cursor would need all five. Not built. |
| A list under a key | Every refusal would conflict with every other. Not built. |
| **In the state, numbered at barriers** | Chosen. It needs no message and no conflict, and checkpoints, digests, catch-up and backups cover it. An event is about a second late. |

## Keeping it the same everywhere

- **Too many for one barrier.** Each lane keeps its first few by key, and the longest gives way. We first meant to keep the earliest, but a missing key remembers no time, so a key's second refusal can be
  earlier than its first, and would get in only where the first had already been dropped.
- **Blind adds.** Counting crossings up and down is exact, but would note every counter that a loader makes. Judging at the barrier every key that some order took to zero needs a hook in each `SET` and `DEL`.
  Instead a negative add that leaves nothing notes the key, and an add that leaves something strikes it out. That set is the same after any order.
- **Lapses.** The sweeper cannot tell, so open holds are in a sorted list. A barrier reports those that its clock passes, and a write those that its key's time passes first.
- **"First" refusal.** A counter has no spare bit, and a missing key has no record. So the feed itself is the memory: a repeat within a minute is left out.
- **Cuts between barriers** must save the events that wait. We removed those records at the saver's next cut. The simulator's seed 52 then had a replica lay one peer's changes over another's cut, keep such a record, and
  number the event twice. They now end with their era.

## Its size

Replicas may have different bounds, and the smallest disk has 6 MiB for keys. A fixed size that fits there keeps 2,000 events, which is not an hour. A setting would need a command for every group.
So it starts at 256 KiB, and once that is half full the coordinator proposes 1/128 of the least room. A store that has no events pays nothing.

Tenants are each process's own configuration, so the feed cannot be shared out by them. Lanes by the key's first word come near to that.

## Cost

These are shares of the executor's time in a profile, since the difference between two runs on a shared host was larger.

| | |
|---|---|
| `metered` (`workload.BenchmarkReplay`) | 1.5%, or about 20 ns a command, before the saving below. It is nearly all the list of open holds. |
| whole calls (`quota.BenchmarkWholeCall`), with a record for each of three budgets | 3.9% at first. 2.5% with three words of the key in place of its CRC, and a search that begins near the list's end. 1.1% now that a hold is one record. |
| every command refused, on a million keys (`quota.BenchmarkRefusals`) | 231 ns became 363 for budgets, and 238 became 327 for limits. A barrier then takes 1.7 ms and 0.2 ms. |

Neither mix has refusals, so the third line is what bounds a real one. That barrier is why one takes only 2,048 events.

## Left out

A read that waits for events: they come once a second anyway. Thresholds of a plain counter: it has no full size, and a plan gives it one.

# 1830. A leaner executor

**Problem.** The targets leave the executor 400 ns for a command of `norrland`, and 830 for one of `metered`. At the peak of a real cluster with a
quarter of the keys it took 750 to 840, and 1,650 to 1,980. At 300,000 a second it was over 70% busy on `metered`, so every pause left a long queue.

**How it was measured.** "Cluster" is five replicas and four edges on 32 AMD cores, with profiles of all five replicas at the peak, in three runs each way.
"Replay" gives four million recorded commands to one executor, on a fifth of the keys. The variants shared one core, and were timed by their threads' clocks.
That is good to about 2% even on a busy machine, but only within one row.

## The roofline

These virtual machines take 220 to 370 ns to follow a pointer into a large table, even in huge pages. We take most of that to be the walk of two levels of page tables.
A prefetch hides little of it: one at a time among other work, each still cost up to 170 ns.

| 32 prefetches in a row, ns each | 256 MB | 2 GB |
|---|---|---|
| in a tight loop | 50 | 71 |
| with some 80 instructions between them | 83 | 123 |

Bursts of 16 to 256 were alike. A cold key needs a slot and a record, so 100 to 140 ns, and its SipHash 20 to 35 more.
With 1.7 records for a command, half of them cold, that is about 170 ns for `metered`. The rest is instructions, so there is room.

## What gained

The first five were timed together in the cluster, and are told apart by the profiles of the middle run.

| change, ns a command | `norrland` | `metered` | timed in |
|---|---|---|---|
| a session is opened once for a streak of commands, and their outcomes go to a page together; an edge gives each link a run of numbers | 219 to 142 | 293 to 153 | cluster |
| addresses are gathered, and asked for in a tight loop | about 145 to 86 | 215 to 151 | cluster |
| the sum of writes uses a key's position, and does not hash it again | about 15 less | about 50 less | cluster |
| changes that are replaced are dropped early, which spares the checkpoints' worker | 213 to 184 there | 460 to 358 there | cluster |
| a key searches again only if its own record has moved | none | none that showed | cluster |
| **those five: the executor** | **815 to 675** | **1,884 to 1,596** | cluster |
| a delta deals the changes into bands, and the executor only appends | 470 to 422 | 1,420 to 1,301 | replay |
| a short cut for describing one charge, on the thread that votes | 133 to 109 there | 203 to 190 there | replay |
| a slab keeps a few holes, so an id that ends moves no record | none | 1,071 to 1,041 | replay |
| a segment's head lies in the same 4 KiB as its slots | none | 1,350 to 1,315 | replay |
| directories are asked for too | within the noise | 1,315 to 1,302, likewise | replay |

With the first five the peaks went from 822, 887 and 954 thousand to 891, 940 and 1,001, and from 443, 464 and 519 to 492, 546 and 571.

**The dealing is a trade.** The changes are cold by then, so it takes the checkpoints' worker 50 and 130 ns in the replay, and about 70 and 190 in the cluster.
That is up to twice what it took the executor. We kept it because the executor limits the peak, and that worker has a low priority and time to spare. It leaves out 26% and 47% of the bytes.
The room for changes still counts them all, so nothing depends on which were left out.

## The whole

813f9633 and 9e9172d9 in turn, in the cluster, one run for each row. The second also has the feed of events, plans, and changes to holds, the loop and the edges.
No answer was wrong, and none failed.

| | executor, ns | peak, thousands | p99 at 300,000/s, ms | missed, % | cores |
|---|---|---|---|---|---|
| `norrland` | 852 to 692 | 827 to 929 | 21 to 13 | 1.2 to 0.05 | 12.9 to 12.9 |
| the same, with two cores a replica | 755 to 562 | 709 to 813 | 14 to 11 | 0.27 to 0.09 | 11.3 to 11.1 |
| `metered` | 1,795 to 1,703 | 476 to 504 | 30 to 34 | 7.8 to 8.9 | 16.4 to 16.6 |
| the same, while the host took 2 to 4% | 1,992 to 1,839 | 435 to 462 | 33 to 39 | 11 to 12 | 17.3 to 17.1 |
| `sign-ins` | 1,512 to 1,311 | 594 to 639 | 20 to 74 | 1.1 to 6.0 | 15.1 to 15.8 |
| `campaigns` | 2,429 to 2,103 | 362 to 413 | 46 to 33 | 22 to 8.4 | 16.2 to 16.1 |

**Both targets are missed by about a factor of two.** `metered` gained 5 to 8%, where the rows above add up to a quarter. We have not found where the rest went.
The new features are the first place to look. Nor do we know whether the p99 of `sign-ins` was a single stall.

## What did not

- **A decoded form that travels with its batch** was not built. [Entry 1831](1831-more-threads-for-the-executor.md) shows that reading one from another core costs as much as decoding.
- **Eight SipHashes at once,** with AVX-512. The profile gave the hash 64 ns. The replay went from 1,251 to 1,247, and `norrland` from 376 to 393.
- **Fewer instructions** to encode a number or to find a key again: 1,041 to 1,050. Both are in [experiments/executors](../experiments/executors).
- Groups of 16 or 64 commands, prefetching twice, a fence after a burst, and prefetching for the dealing changed nothing, or lost.
- Huge pages for Go's heap, and an executor that spins, showed no gain in single runs. The host was taking up to a third of the cores' time, so a small one may have been missed.
- With no checks of records at all, the replay took 3% less. With no changes listed, 8% less. So neither is worth a risk.

## Wrong guesses

- That sessions could fall to 40 ns. They take 105 to 150. Finding predecessors, making pages, and copying into cold logs are each about 25.
- That one buffer of changes would be cheaper for the executor than 64. Dealing it out there cost what it saved.
- That a line of a profile would go if we removed its work. Three times the wait only moved to the next line.

## Found on the way

A replica that had to fetch the state first waited for a delta, which nothing hurried. In the simulator that kept a bare majority down for 20 s. A transfer now hurries it.

`TestDeltasWaitForAMergeRatherThanPassTheBound` needed a delta to wait within two seconds. None did if the disk was 2% quicker or slower, so it now goes on until one has.

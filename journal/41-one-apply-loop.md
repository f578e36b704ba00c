# One apply loop, and less work in it

**Problem.** At the peak a command cost five replicas 6 to 7.8 µs, against a target of a quarter of Redis's 19.7. And we had called several apply loops the way to a higher peak without having built them.

All figures are from otherwise idle 32-core AMD virtual machines, with norrland on 2 million keys unless it says otherwise. Their hosts had other tenants, and the first run on a fresh machine was usually the worst.

## Where it went
Of a replica's time at `scripts/scenario peak`: applying 22%, the RESP port 25%, system calls 16%, Go's scheduler 11%, checking peers' batches 7%, the window 6%. Some of those overlap. The largest single lines were cache misses: prefetching the table 4.7%, and fetching a connection's tickets for their replies 4.2%.

## What changed
- **A sent command keeps a stub, not its ticket** (`order/stub.go`): one cache line or none, where there were four.
- **The commonest forms skip the general reader** (`quota/common.go`), and a lookup starts from the slot that the prefetch found.
- **A read runs only on the replica that answers it.**
- **Turns grow longer near the peak** (`pace/stride.go`), from nothing at 500,000 a second to 700 µs at 1,500,000. One run of each:

| | thousands/s | p99, ms | µs a command |
|---|---|---|---|
| as it was, two runs | 1,693; 1,901 | 29; 25 | 8.0; 6.6 |
| turns 1 ms apart on average | 1,659 | 23 | 6.7 |
| **every turn at least 700 µs** | 1,751 | 19 | 6.6 |
| at least 1,200 µs | 1,570 | 20 | 6.4 |
| at least 2 ms | 1,251 | 23 | 6.0 |
| frames to peers 1 ms apart | 1,580 | 26 | 6.9 |
| replies 2 ms apart | 1,686 | 27 | 7.1 |
| extensions 1.5 ms apart | 1,796 | 24 | 7.0 |

We expected the longer turns to save a tenth of the time. That is within the noise here; what they clearly mend is the tail.

**Together**, by `make compare`, alternately, in runs of 8 s. The later commit also has other changes of the same day.

| | thousands/s | µs a command |
|---|---|---|
| a449e29 | 1,421; 1,869; 2,165 | 7.0; 5.7; 5.0 |
| with these changes | 2,274; 2,164; 2,304 | 4.6; 4.8; 4.6 |
| five-node Redis, same machine, 5 s | 137; 141 | 19.7; 19.3 |

That is 0.23 to 0.25 of Redis: **met, with nothing to spare**, and only at the depth that `make compare` finds best, 80 connections of 1,024. At 40 of 512 a command still costs 5.8 to 7.1 µs. In single runs before the changes, `--threads 4` saved 9% and lost 5% of the rate.

## Several apply loops
`experiments/several-loops` gathers all that a turn has learned and shares it out by chunk. Each loop changes its own records in place. New records, commands on several keys and the sessions' books are left to a last pass, with every later command on the same key. No answer was wrong, and digests agreed.

| loops | peak, thousands/s | its µs a command | peak on 10 million keys | p50 and p99 at 300,000/s, ms |
|---|---|---|---|---|
| **1** | 1,841; 1,797 | 6.0; 6.2 | 1,447 | 4.7, 10.5 |
| 2 | 1,491; 1,479 | 7.2; 7.3 | | |
| 4 | 1,486; 1,530 | 8.2; 8.0 | 1,405 | 4.9, 9.2 |

**One loop stays.** A turn at the peak applies about half a millisecond of commands. We take it that two rounds of waking threads, and moving commands and replies between cores, cost more than sharing that out saves; we did not profile it. At 300,000 a second a turn seldom has the 256 commands at which it shares, so those two runs are nearly the same code. On 10 million keys four loops drew level and had the better p99, 23 ms against 31, in one run. So loops that own their keys for good, and never join, may yet win on large stores. They would have to split sessions and `TH.ALL`.

The rolling pipeline of entry 30 was tried again on these processors, and lost again: applying took 19.5 and 19.9% of a replica, against 17.0 and 18.7.

## Reads that skip the log
Not built. Proposing, checking, the window, the log and decoding are together 30% of a replica's time on norrland, and 33% on a mix with 86% reads. If a read escaped all of that, norrland's 5% of reads would gain **1.5%**, and the other mix **at most 28%**. It could not: a linearizable read must still ask a majority. That mix already peaks at 2,400,000 a second, at 5.1 µs against norrland's 6.1. In latency a read would save one sync, about 0.6 ms of a median of 4.5. So it is no gain for the main job, and a modest one for a load that we do not have.

## A counter with an expiry
It could take 54 bytes beyond its key. Its balance and expiry now share ten bytes, which makes 48 at worst. That holds for balances within 137 billion either way, and expiries before 2109; any other takes the old form. Snapshots are unchanged.

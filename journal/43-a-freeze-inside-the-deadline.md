# A freeze that fits inside the deadline

## The problem

We set out to make checkpoints cheaper, since most misses fell in one. Tracing every sync of one run said otherwise: a log write took 0.37 ms without a checkpoint and 0.40 ms with one, and the misses were stalls of the shared disk, which fall in a checkpoint because one is running most of the time.

The number that matters is the *worst* ten seconds, and those hold a fault. A machine that dies sends no reset. `scripts/scenario freezes` stops a replica for a second, again and again, and the report now counts the misses after each mark. At 300,000 commands/s, one millisecond of total stall beyond the deadline is 300 misses, and the target of 0.1% is 3,000.

## Three causes

**The coordinator got 100 ms.** That was the timeout for any peer, chosen as for a leader whose loss stops everything. Here an election is two round trips and stops no fast vote, so a false one costs less than the silence that caused it. A coordinator is now given up after 8 ms, or 1.5 times the longest recent harmless silence, and only while commands wait. It still takes a majority.

- Lowering the one timeout was not tried: it also decides when clients are refused.
- We first reused each link's worst recent gap. Elections then took from 25 to 131 ms, because a replica that has just thawed makes turns of 100 ms, which it and its peers remembered as a noisy network. Only silences of a coordinator count now, on a clock that stops during the listener's own stalls.

**An edge waited twice.** It pinged a quiet replica, and then gave the ping as long as a command. A ping needs no disk and no quorum, so it now gets 2 ms, or twice its usual time.

**The thaw cost more than the freeze,** which we had never looked at. A replica that is a second behind says that it is ready, and each edge found out otherwise with real commands, several times. A stricter "ready" cannot work, because all that the thawed replica hears is a second old too. So the edge tries it with a spare copy of one command, for which nobody waits. A made-up read would have needed a key that the edge's user may read; a copy needs nothing new, since commands are numbered.

## Measured

Five replicas and four edges on one 32-core virtual machine, 2 million keys, 300,000 commands/s on 64 pipelined connections, eight freezes in a run of 24 s. The commits alternated. Requests missed in the second after each event:

| | before | after | after |
|---|---|---|---|
| follower frozen | 784, 2,068, 902, 2,008 | 0, 93, 62, 18 | 0, 0, 0, 0 |
| follower thawed | 9,246, 6,884, 9,128, 5,771 | 0, 84, 0, 6 | 0, 8, 0, 0 |
| coordinator frozen | 29,192, 28,671, 27,789, 27,470 | 8, 246, 23, 6 | 21, 143, 26, 6 |
| coordinator thawed | 7,632, 10,550, 8,765, 11,405 | 0, 0, 0, 0 | 0, 41, 0, 0 |
| longest wait, ms | 119 | 26 | 27 |
| **miss share** | **3.2%** | **0.017%** | **0.007%** |

Those were the last three runs of six. In the first three the host kept the machine's processors waiting for a fifth of the time or more: the old code missed 10.7% and 22.0%, with longest waits of 360 and 131 ms, and the new 6.0%, with 74 ms. The three runs of the new code held one election more than their twelve freezes needed.

## Tried and left

Turning a replica's loop every 120 or 50 µs and not every 250 took the median from 5.0 and 5.3 ms to 4.7 and 4.6, or 4.5, and did nothing for p99 (10.5 in both runs, against 10.2 to 11.8).

Where the time goes, traced in one run on 14 shared cores (medians): 0.18 ms for a frame between replicas, 0.30 for a sync, 1.8 from proposing a batch to its first answer, 2.2 to its last, and 4.7 as the client sees it. So the classic path costs 0.45 ms more than whichever is first, and **a three-delay classic path** could save one frame of that, a twenty-fifth of the wait. We did not build it. A third of a replica's processor time is Go's scheduler waking threads; a loop that polls its peers' sockets itself is the next thing to try.

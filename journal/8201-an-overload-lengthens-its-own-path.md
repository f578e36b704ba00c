# 8201. An overload lengthens its own path

**The problem.** At 2.2 times the capacity only 58% of it was answered within 20 ms, where the target is 85%. A tenant beside another's storm missed 42%, where the target is 0.1%. **Both are still missed.**

**The cause.** The credit of [7500](7500-the-queue-is-measured.md) takes all that no executor measures for distance. But a command passes several loops, and each turn takes longer the more is in flight.
A trace showed a path of 14 ms, where the calm one is about 3. The aim is half the path, so the window and the path grew together.

**The roofline** is a path of 3 ms, a queue of 5 and 3 ms at the edge. The rest is waiting for threads that are busy refusing.

## The designs

Five replicas and four edges on 32 cores, with `metered` and a twentieth of the keys. **These are single runs** of 7 or 8 s, on a host whose speed drifted. The switches are in [a patch](../experiments/storms/less-in-flight.patch).

| | 1,050,000 a second: answered; within 20 ms | a tenant beside a storm: missed; the storm's answers a second |
|---|---|---|
| as it was | 492,000; 185,000 | 87%; 309,000 |
| **A: path over 1.5 times the shortest of late is a queue** | 499,000; 395,000 | 37%; 354,000 |
| B: an overloaded user may have only that path and 5 ms in flight | 446,000; 394,000 | 11%; 239,000 |
| C: beside another user, an overloaded one is held as a bulk load is | 534,000; 330,000 | 1.7%; 101,000 |
| A and C | 537,000; 402,000 | 1.7%; 88,000 |
| B and C | 489,000; 359,000 | 3.2%; 88,000 |

C does nothing for a lone user, so its first cell is a second run of the old code, and shows the noise.

We chose A, which cost no throughput here and passes the model's tests. B strangles the credit when round trips are erratic.
C is far the best for the tenant. But it leaves the other user a fifth of the capacity, which could keep its storm going, and it failed two of the model's tests of a storm beside another user. It is the next to work on.

**A's costs.** It halved the throughput of a cluster whose delays are 35 ms, in the simulator. So a path of over 40 ms is now believed as it is. That bound was added after the runs above.
With all processes on six crowded cores, the answers a second were 76, 82 and 129 thousand, against 73, 134 and 125. Their p50 fell from 75 ms to 29.

**What limits it.** A needs some round trips to be short. In a model where all grow alike, the shortest grows with them, and A gains nothing. And in a storm the edges' commands were 50 to 100 ms old when they left the queue, mostly from waiting to be read.

## The usual load after a stall

[7510](7510-only-a-stall-is-excused.md) raises the usual load to what leaves while the credit grows, and called that harmless. After a pause each connection has a batch, and batches leave far faster than lone requests.
One replica so took 232,000 a second for usual, where 10,000 were. All that followed looked like a stall, and commands that were 400 ms old were excused.
Now nothing is learnt from a stall's backlog. A pause also no longer makes a process forget its users.

We guessed that this was why `crowd/replicas/stall` did not end at 29,750 a second on 32 cores. **That was wrong:** it lasted in six runs of six afterwards, with about 10% in time, and in five it began before its cause. It was not traced there. On six cores it ended.

The rest of 7510 held in 300 mixes of the model, with faults, deadlines, a loader and a second user.
A cluster that slows to under half of its load is still taken to have stalled. One test wants no refusal in 1.1 s at 38% of the load, and another wants one within 0.4 s, so no rule can pass both.

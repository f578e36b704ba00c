# 1810. Where a slow request waits

**Problem.** At 300,000 commands a second, `metered` had a p99 of 31 ms, though no thread was full. [experiments/waits](../experiments/waits) notes the time of every batch at each stage, in all nine processes, by one clock.

These are single runs of the build in [1800](1800-the-main-job-after-the-first-rebuild.md), with a quarter of the keys, on a 32-core AMD virtual machine whose host took under 1%. Each has p50 and p99, in ms.

| | `metered` | `metered`, folders in memory | `norrland` |
|---|---|---|---|
| what the client sees | 12.0, 40 | 10.2, 26 | 5.9, 12.0 |
| in the edge's queue | 0.45, 17 | 0.49, 11 | 0.44, 1.7 |
| from there until the edge has the reply | 9.1, 28 | 7.4, 21 | 4.0, 8.8 |
| of that, in the replica | 7.1, 26 | 5.5, 19 | 2.8, 6.5 |
| in its queue | 0.83, 4.8 | 0.97, 5.3 | 0.31, 1.2 |
| proposed, until three have the batch | 0.34, 1.6 | 0.34, 1.2 | 0.19, 0.58 |
| proposed to chosen, by the fast path | 2.8, 7.5 | 1.6, 4.9 | 1.8, 3.6 |
| by the classic path | 3.5, 12 | 2.2, 8.1 | 2.1, 4.8 |
| **chosen to answered** | **2.2, 21** | **1.8, 15** | 0.45, 2.6 |
| a write of the log; with its two hand-offs | 0.53, 2.0; 0.79, 3.7 | | 0.46, 1.4; 0.65, 2.1 |
| a round of the loop | 0.15, 1.7 | 0.18, 1.6 | 0.11, 0.91 |
| commands that went fast | 26% | 34% | 45% |
| the executor was busy; the loop | 79%; 84% | 77%; 92% | 37%; 83% |

The skeleton had 2.5 and 5.4 there. The stages of `metered` include the burst in which the generator settles its last holds, which makes up 40 to 50% of their slowest hundredth. The report now leaves that out.

- **The slowest hundredth of `metered` spends three quarters of its time in the executor's queue.** Single steps of sweeping took up to 9 ms, and a cut up to 8. At 79%, a stall takes four times its length to drain.
- **`norrland` has no one culprit.** A command passes some fifteen queues, each with a p99 of three to eight times its median. Half of its time is outside the replicas.
- **The loop is four fifths busy at any steady load,** even at 100,000 a second, since it makes as many rounds as it has time for. A third of a replica's time is the kernel's, and half of that is going to sleep and waking others.

## Wrong guesses

- That hot keys wait for classic rounds. Those add 0.3 to 0.7 ms.
- That the disk made the tail. Without one, `metered` still missed 4%.
- That a better way of writing would help. Direct writes of the slot and the group at once took as long as buffered ones: 0.38 against 0.39 ms for 16 KiB, and 0.52 against 0.46 for 64.

[1811](1811-hand-offs-and-pacing.md) has what was tried next.

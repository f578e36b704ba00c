# 6404. A coordinator that fails under load

**Problem.** At 70% of the peak, [8 to 100% of the requests were late](2112-faults-at-seventy-percent.md) in the second after a fault, but so were a fifth with none. That could not tell what the replicas' rules contribute. The aim, 0.1% of ten seconds, allows 10 ms of traffic to be late.

**Method.** `sim.TestAFailureAtSeventyPercentMakesLittleLate` has five replicas with production's timeouts, syncs of up to 1 ms, and executors that are 70% busy with colliding writes. Callers use only the sound replicas, so no edge is involved. The loops take no time. A cell is the traffic that missed 20 ms in one second, and the longest wait, in the worse of two seeds.

| fault | before | after |
|---|---|---|
| none; two others killed or frozen; the coordinator's disk or executor stops | 0; 4 ms | the same |
| the coordinator is killed, alone or with the next in line | 0; 5 ms | the same |
| it is frozen, alone or with the next in line | 0; 19 ms | the same |
| it runs for 2 ms in every 6 | 0; 9 ms | the same |
| its links lengthen to 18 ms, 1 ms at a time | 146 ms; 21 ms | 3 ms; 23 ms |
| it reads at a third of the rate at which messages come | **all**; 668 ms | 4 ms; 24 ms |

So kills and freezes were never the protocol's fault. A coordinator that is slow, and never silent, was: it was given a second.

**The mend.** A batch that has a majority's votes may wait as long as a coordinator may be silent, and at most 20 ms. One such batch is enough, if a majority agree, and each says so at once. An election takes 2 to 3 ms, and [needless ones cost little](2110-rarer-elections-cost-more.md). This limit doubles by itself, so that false alarms do not lengthen the half second for a batch that is stuck. A replica does not count the time for which its own sync or executor stands still, or a shared disk would cost an election at each stall.

The limit also cuts short a silence that recent noise would excuse for over 20 ms. To see what it costs with no fault, each process or disk was stalled at random for 1 to 60 ms, with a heavy tail. Eight seeds ran for ten seconds each, with about 77,000 writes in all:

| stalled for about | elections: without the limit, with it | late writes |
|---|---|---|
| 3% of the time | 22, 23 | 72, 48 |
| 8% | 37, 39 | 437, 238 |

A ninth seed, at twice the rate, went the other way: 21 and 34 late writes became 30 and 69. On the calm machine, five of six runs of `metered` at 300,000 a second had an election within ten seconds with no fault. We do not know by which rule.

## Wrong guesses

- **That an idle coordinator's heartbeats should not count as harmless silence.** They raise the limit to 15 ms, and a freeze soon after an idle spell made 6 ms of traffic late. But two seconds of load forget that. And without it, a slow disk would cost an election for each lone command.
- **That a replica is itself to blame whenever an extension waits to be learned.** It looks before it learns in each turn, so under load that was nearly always so, and the new limit changed nothing. Now it takes the blame only for what was already chosen a turn ago.
- The earlier design of [2112](2112-faults-at-seventy-percent.md), three late batches over 50 ms, left a wait of 65 ms.

## What is left

A freeze still costs 8 ms of silence and an election, and the successor's executors must work that off. It fits in 20 ms only while the usual wait is under about 8.

**Commands that commute still wait behind a barrier** whose coordinator has failed, as in [700](bugs/700-an-addition-waited-for-a-frozen-coordinator.md). Three more ways were thought through, and none was built:

| | why not |
|---|---|
| Proposers, and not voters, stop at a barrier, since only they apply fast. | Each must still know the whole cover before it goes on, and that includes the failed replica's lane. |
| An add is answered without being applied. | Its reply depends on the key's type and size, and on its session. |
| A batch is held back while a barrier that has been placed is being synced. | That narrows the window, and makes a millisecond of traffic a sync slower in every second. |

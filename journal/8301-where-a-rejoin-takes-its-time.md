# 8301. Where a rejoin takes its time

**Problem.** A replica that was down for 15 minutes should vote within 15 s of its start, with the others' p99 within 1.5 times the usual. On crowded hosts it took 37 s ([7802](7802-the-briefs-run-on-crowded-hosts.md)).

**Method.** `SCALE=1 RATE=300000 experiments/peak-faults/run.py settle wipe` wipes one of five replicas, under `metered` with 20 million keys, on a 32-core machine.
A replica that was down for long does the same, after it has loaded its own state in vain. That load was not timed again: it took 3 s in [1814](1814-a-restart-timed-again.md).

| stage | took, s | its roofline | what sets that |
|---|---|---|---|
| its own state, in vain | about 3 | 0.3 | Only its log's promises and votes are of use. |
| fetching 230 MB | 3.9 | 2.3 | Four donors fold at 230 ns a key, and rest for half of the time. |
| loading | 1.8 | 0.9 | 0.35 µs a key, on eight threads. It used 6.8 cores. |
| the history | 3.9 | 2.1 | The executor, which is 87 to 99% busy at about 560,000 commands a second. |
| timers | under 0.1 | | |

So a calm machine met the aim already, at about 12.6 s. **The history is the part that grows on a slow one.** It takes the lag times r / (c − r), for a load r and an executor's capacity c. That factor is 1.15 here, and 3 if a host withholds three tenths of the executor's time.
The lag was 3.4 s: the load's 1.8, and 1.6 for the age of the cut that was installed. A cut came about every 3 s, and its delta was written slowly on purpose.

## Designs

These are single runs, in which the host withheld 0.1%, except for 4.5% in the last row's second. The lag shows in how long the replica takes to reach its own Join, which it proposes as the load ends. The time until it serves is known to half a second.

| | fetching, s | the lag is applied in | it serves after | p99 of each second while it fetches, ms | before that |
|---|---|---|---|---|---|
| as it was | 3.9 | 1.84 | 9.6 | 9 to 12 | 6 to 8 |
| **donors cut every 750 ms while a peer fetches** | 4.2 | **1.24** | **8.6** | 9 to 12 | 7 to 8, mostly |
| that, and [they do not rest](../experiments/peak-faults/no-rest.patch) while idle cores suffice | 3.1; 3.3 | 1.36; 1.59 | 7.6; 8.6 | 10 to 13; 9 to 14 | 6 to 10; 8 to 13 |

At most 0.03% missed in the worst ten seconds of any of them. Fresh cuts take a quarter to a third off the history, and cost the others nothing that we could see.
Donors that do not rest gain a second more, but p99 is at 1.5 times the usual already, so they go on resting.

Two more runs lost 15% and 9% of the cores' time to the host. They took 19.5 s as it was, and 20.5 s with fresh cuts, of which 11.2 and 12.0 were the history. Four fifths of the others' requests or more were late in the worst ten seconds, also before the wipe in the first. **So on crowded hosts the aim stays missed, and what limits it there is the executor's spare capacity.**

## On separate machines

The brief's run was made again on 9e2c01ff, without fresh cuts, on 8-core machines whose hosts withheld 8 to 40%. **The aim was missed by more than twice.**

| seconds | its own state, in vain | fetching | loading | the history | it serves after |
|---|---|---|---|---|---|
| away for 15 minutes; the coordinator was killed during the fetch | 7.0 | **20.0**, for 384 MB | 2.7 | 4.7 | 34.4 |
| that coordinator, away for 40 s | 4.9 | 4.6, for 156 MB | 4.0 | **9.7** | 23.2 |

So after a long absence the fetch is the largest part there. We have no profile of it. Three donors were left, each with half a core at most, and after 15 minutes of traffic they fold many more deltas than in our short runs.
Even if they did not rest, and no state were loaded in vain, about 17 s would remain. To do better, donors would have to send their layers unfolded.

That log also shows a flaw in the line of progress, which we did not mend. A replica's own old chunks count as done, so it said 2,048 of 2,048 for most of the fetch. Its estimate of the time was about right.

## Wrong guesses

- **That four times as many cuts cost nothing but work.** Only so many deltas are kept. With a tiny log and a round trip of 200 ms, two of the simulator's 36 catch-ups then did not end in time, with all chunks fetched. We take it that their changes were gone before they were asked for. Both end now that such cuts come no closer than 750 ms. The runs above lacked that limit, and had cuts about so far apart.
- **That the cut was four seconds old,** as the schedule allows at worst. It was 1.6 in this run, so the gain is one second and not three.

## Not built

- **Asking the peers before loading one's own state** would save 3 s, or 7 on those machines. It needs a replica that has a state on its disk and none in memory, and that must load after all if the peers go. That is one more standing among the rules for giving up a state ([68](68-proof-before-giving-up-a-state.md)).
- **One more round of changes after the load,** applied to the keys in memory, would take the load out of the lag. On paper it costs about 2 s, and so pays only where the load takes over four.

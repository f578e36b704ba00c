# 6502. What an edge does when one replica fails at 70% of the peak

**Problem.** A replica that is killed, frozen or slow should make at most 10 ms of traffic late, which is 0.1% of ten seconds. With `metered` at 70% of its peak, a frozen replica made 116 to 277 ms late.

**Roofline.** At a round trip of 5.5 ms, a frozen replica is suspected after 11 to 14 ms, and loses its commands 2 ms later. Only those of the first few milliseconds then miss 20 ms, on a fifth of the connections. So noticing the fault costs under 1 ms of traffic. The rest is waits that the edge adds, and the cluster's own trouble.

Real figures are from [experiments/packs](../experiments/packs) on a calm 32-core machine, in ms of traffic that was late in three seconds. The model is `session`'s fake cluster, with 16 pipelines on three hot keys each.

| change | by itself | kept |
|---|---|---|
| **A connection stays at a replica that is suspected for the first time, and the hedge takes all that waits there.** To leave at once stalled it: its followers had to wait for the very replies that were late. | Real, frozen: 116; 116; 277 became 33; 6; 67. With no fault: 3; 14; 73 became 11; 0; 33. The new rule always ran second, so the order may have helped it. In the model with hiccups, p99 fell from 11.1 to 10.5 ms, for a third more copies, and no fewer were late. | yes |
| **One replica's late answers do not count toward the usual round trip.** They had raised it until that replica was no longer suspected. | Model, a replica 10 ms slower: 5.3 became 0, and commands over 10 ms fell from 2,693 to 125. | yes |
| A follower goes to a new replica when its predecessors are a third of a round trip ahead, and does not wait for their answers. | Real, with no fault: 280 to 630 copies came back broken in a run, against 7 to 31, though the credit changed too. Model: 47 against none, and 0.054% late against 0.013%. | no: `head-start.patch` |
| Hedge whenever the user is not overloaded, whatever is in flight. | Real: the last two columns below. No difference beyond the noise. | no |

## Where it stands

At 320,000 to 360,000 commands a second, still with the head start. The host withheld cores from the first run of each kind, which is left out: there a fault made up to all of the traffic late.

| | the usual hedges | hedging sooner |
|---|---|---|
| no fault | 5; 39 | 15; 3 |
| a replica is frozen for good | 66; 13 | 25; 46 |
| for a second | 29; 6 | 3; 6 |
| for 20 ms in every 30 | 9; 3 | 19; 6 |
| it is killed | 14; 1 | 99; 16 |
| the coordinator is frozen for good | 25; 16 | 22; 12 |
| it is killed | 44; 2 | 5; 17 |

**The aim is missed:** 9 of these 24 faults stayed within 10 ms. But so did only two of the four runs with no fault, and the median fault costs 15 ms. In the model, where the cluster itself is steady, no fault costs more than 1 ms (`TestAtSeventyPercentALostReplicaMakesLittleLate`).

**What stands in the way now.** At that load p99 is 13 to 22 ms with nothing wrong, so any hiccup is late, and an edge sends 1% more copies. Until that tail is shorter, runs of three seconds cannot tell these rules apart.

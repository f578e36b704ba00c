# 7510. Only a stall is excused

**The problem.** The verdict of [7500](7500-the-queue-is-measured.md) excused the age that the usual load would have had. If the cluster is slower than the usual load, that is the whole age, for as long as it lasts.
So a host that left a little too little made everybody wait 0.4 to 1.4 s, and refused nobody. And at 1.4 times the capacity from idle, real clusters had a p90 of 0.75 s and a p99 of 1 s, against 46 and 110 ms at 9d8fd76d.

**The roofline.** If a share s of the load is too much, the age grows by s a second. The debt of 0.012 s² is then reached after √(0.024 / s) seconds: 0.3 for a quarter, and 0.7 for a twentieth. Nothing is lost before that but what a swell may also cost.

## The rule

The arrears are never more than the worst single stall has cost, and that fades by a 16th of the time. A stall is a spell of which half or more was lost, counted from its start, so a trickle or a clump does not end it.
The wait for the credit to grow had an excuse of its own. Now it is a stall too, and only while more leaves than is usual.

The model has one edge, 20,000 a second, replies in clumps up to 10 ms apart, and nobody who retries. These are `TestALastingShortfallIsAnOverload`'s three seconds.

| | before: longest wait; answers over 20 ms | the rule alone | with the two changes below |
|---|---|---|---|
| 1.1 times the capacity, from idle | 341 ms; 96% | 84 ms; 46% | 87 ms; 30% |
| 1.4 times | 149 ms; 19% | 99 ms; 13% | 104 ms; 17% |
| the capacity falls to 95% of the load | 226 ms; 89% | 80 ms; 40% | 80 ms; 36% |
| to 75% | 807 ms; 98% | 109 ms; 14% | 110 ms; 25% |
| stops of 5 ms in every 15 | 684 ms; 97% | under 150 ms; under half | 97 ms; 26% |
| stops of 50 ms in every 200 | 741 ms; 99% | under 250 ms; under half | 168 ms; 40% |

The verdict comes after 0.3 to 0.4 s if a quarter is missing, 0.6 s for a tenth, and 0.9 s for a twentieth. Stalls of up to 0.3 s at 90% of the capacity, and of 0.8 s at 70%, refuse nobody.

## Two more changes

**Equal parts.** The credit's term of 1 / (4 √window) evened out under 1% in a round trip: a window of 155 beside three of 700 was 215 after a second. It is now 2 / √window, and that one has over half of the others'.
It also mends the clump of [7940](bugs/7940-a-replica-forgot-its-own-backlog.md), since a small window may queue for longer: a storm with one of three down had 72% of the capacity in time, and has over 80%.
The price is that longer queue. By itself it made 51 to 56% of the answers late in the first, third and last rows above.

| the term | result |
|---|---|
| 1 / √window | Four connections that dial again got 72% in a storm's first second. |
| 2 / √window, less a 12th or a 16th | Nothing draws large windows together. On a path of 140 ms one had 40 to 70 times another's. |

**A slight overload is watched too.** One that ended with under a tenth refused had to be proved anew, so half of the time was spent in the proof. Now a fiftieth is enough, and it is watched for 0.4 s and not 0.2.
The share alone took the first row from 56% to 30%, and the last from 53% to 40%. The third needed the time as well, to go from 51% to 36%.

## Five replicas and four edges

These are single runs of [beyond](../experiments/storms/beyond) with `calls`, for 3 s a step on 24 shared cores. The peak was 110,000 to 115,000 a second. The second column's build also printed each interval.

| thousands a second within 20 ms; p99 | before | the rule alone | with 2 / √window |
|---|---|---|---|
| 200,000 from idle | 81; 84 ms | 85; 63 ms | 91; 62 ms |
| 1.4 times the peak | 59; 410 ms | 87; 135 ms | 96; 176 ms |

The wait of a second did not show here even before the change, so its known issue stays.

## Other forms of the rule

| | result |
|---|---|
| Fading by an eighth, as in 6700 | A stall of 0.3 s at 90% had 4% refused, two seconds later. |
| An eighth of slack on the worst stall, and not a quarter | Two stalls of 0.3 s, 0.2 s apart, had 14% refused at 60% of the capacity. A shortfall after a stall was noticed 0.2 s sooner. |
| Learning the usual load anew whenever the credit grows, so that clumps cannot ratchet it | The credit also grows after a stall of the disks. The usual load was then the stall's, and 23% were refused at 60% of the capacity. The ratchet stays, and is harmless up to twice the capacity. |
| Growth excused by the clock alone | Eight sudden loads of 36 were refused. With a small window, the foreseen age rises faster than time. |
| No arrears, only an excuse that fades (on paper) | Three tries at 29% of the capacity drain as fast as a plain backlog at 87%. Only the usual load tells them apart. |

## Wrong guesses

- **The ratchet explains the second of waiting at 1.4 times the capacity.** In the model it only put the verdict off from 0.3 to 0.5 s, or 0.8 s with stops. A wait of 0.87 s came only when over half of the replies said nothing of their queue.

## What is left

Each of the first three is a known issue, with a test.

- **Under half of the load is a stall,** until the age nears the deadline. A slow spell of 1.1 s at 38% must refuse nobody, and nothing tells the two apart sooner.
- **A queue that no replica measures** counts as the path, and the window doubles into it.
- **Replicas of 0.3** report no queue, as 7940 says. To infer it would bring back the baseline, for a pair that no upgrade has.

These two were measured with the rule alone.

- **Clumps 20 ms apart leave the model about 80% of its capacity,** once the credit is short. At that load a stall's backlog does not drain. It is now refused, where it used to stand.
- **A shortfall that follows a stall** of 0.3 s is noticed 1.2 s after its end, with waits of 0.5 s.

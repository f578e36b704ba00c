# 646. Old suspects, one by one

Earlier entries left these open, or loosened a test for them. Somebody who wrote none of them looked for what has become of each.
The runs were on four cores of a very busy machine. *Listed* means in the README's [known issues](../../docs/known-issues.md).

## What was known to be wrong

| suspect | verdict |
|---|---|
| gRPC libraries make up `Unavailable` for a call that may have run. | The guide was wrong, and no edge can stop that. It now says to [set no retry policy](../../docs/guides/envoy.md), and promises only what the edge itself sends. |
| A much slower replica never catches up near the peak. One that has a state replays the log. | Dismissed in [293](293-what-was-left-about-laggards-and-restarts.md): the first costs the others nothing, and the replay is bounded. |
| A round trip of over a second never connects. | Listed, with a test. |
| A late beacon brings a needless `OOM`. | Mended: [292](292-two-late-beacons-lowered-the-room.md). |
| An edge that stops fails requests on their way. A second restart of a fleet can be refused. | Dismissed in [293](293-what-was-left-about-laggards-and-restarts.md). The runbook and the page on limits say both. |
| An edge with no ready replica refuses `DBSIZE` at once. | Mended: [643](643-a-count-did-not-wait-for-a-replica.md). |
| Spring's limiter once admitted 12 under a limit of 5. | The library fails open. In 40 crowds of 64, most with the edge or replicas stopped for about a second, the store never said yes more than 5 times. Spring admitted exactly those, and one more for each `TRYAGAIN`. That happened in 20 crowds. |

## Tests that were looser or weak

| test | verdict |
|---|---|
| 500 commands that come one by one no longer make a pipeline deep. | The old test cannot come back, since a gateway in a storm sends just that: see [512](512-gateways-that-begin-with-a-backlog.md). Listed, as a loader that sends at its own pace. |
| `TestAHostileTenantStopsAtItsShare` excused late refusals. | It is as it was, and runs alone. It passed three times of three with the race detector. |
| The fault suite spreads its hot limiters. | `make faults-sizes` keeps them. It passed for 1, 3 and 7 replicas, with 8,686 of 523,416 commands lost and nothing undecided. Its `TH.ALL`s are on 2,000 pairs, so **hot ones with lost replies are still not judged** there. By hand, 24 callers sent `TH.ALL` to the same keys for a minute, with ids, holds and a window whose limit and period changed, through 39 kills and pauses of up to all five replicas. 1,415 replies were lost. Every repeat agreed with the first reply, and every total was exact. |
| The fault suite missed "gRPC says `Unavailable` for an unknown outcome". | It did until [810](810-checks-that-could-not-fail.md): its clerk gave up after 2 s, before the edge. A story of `envoy` now catches it, as a planted bug. |
| It missed "no room is kept for unused shares". | It did until [810](810-checks-that-could-not-fail.md). `quota.TestAFullStoreKeepsEveryShare` catches it, as a planted bug. |
| It missed "neither deadlines nor overload are noticed". | It did until [810](810-checks-that-could-not-fail.md), and so did one storm of `make storms`. The two lines that were planted do not switch off the front ends' own shedding. Each is a planted bug that a test of `admit` catches. |

## Failures that were never traced

None of these gave a wrong answer, and none has been traced since.

| what was seen | verdict |
|---|---|
| A storm of the fault suite did not end, at seed 82000 ([132](../132-changed-tests-and-a-clock-that-moved.md)). | That host had a load of 237. The round passed again: ten storms, of which the longest took 1.27 s. |
| A wiped replica took 10.6 s, at seed 130009 ([130](../130-checks-that-can-be-run-again.md)). | The rule that did not apply is gone. The round passed again, and its longest wait was 6.1 s. |
| A storm stayed at 99.8% failed, and two were slow to end ([126](../126-late-connections-stand-aside.md)). | Several causes are mended ([515](../515-twenty-storms.md)). Storms near capacity are listed. |
| A failover during a catch-up gave 12 times the p99 ([101](../101-separate-machines-with-the-executor.md)). | Its likely cause is mended ([530](530-the-credit-multiplied-a-slow-spell.md)). Cleanup's p99 is listed. |
| A backup stalled ([124](../124-merges-on-two-cores.md)). | Such stalls were sampled in [194](194-p99-passed-twice-its-baseline.md), and are the disk's. Listed. |
| 238,131 commands were refused, some with no fault ([133](../133-the-mission-and-the-disk.md)). | It needs 35 machines, and was not run again. Listed as unexplained. |
| 48,900 were late after a coordinator's thaw, and 13% in one run of `holds` (entry 100). | Listed as unexplained. |
| The base stood still at 1.4 million a second ([44](../44-the-laggard-that-hovered.md)). | Listed as unexplained. |
| Logs were full, and a catch-up took 22 s, on shared cores (entry 95). | One cause of each is mended ([175](175-crash-loops-filled-the-logs.md), [179](179-a-catch-up-starved-beside-busy-programs.md)), but nothing shows that it was theirs. Listed as unexplained. |
| Replicas fell behind, and elected, with no fault ([121](../121-separate-machines-again.md), [59](../59-what-checkpoints-of-changes-cost.md)). | Listed as unexplained. |
| Memory rose by 4 MiB in an hour ([59](../59-what-checkpoints-of-changes-cost.md)). | Listed as unexplained. |

# 7401. Rounds of the check from outside, with accounts

These follow [5301](5301-rounds-of-the-check-from-outside-for-0.4.md). They ran while the engine, the credit and the edge were being rebuilt, on four cores of a machine with a load of 40 to 130. A timed round wants five calm ones. Rounds 2, 4, 8 and 9 also shared theirs with other clusters, and round 1 with tests.

| round | commit | seed | kind | groups, and customers, that held | broken |
|---|---|---|---|---|---|
| 1 | 9d8fd76d | 7401 | plain | 6,757 | **P36** 3 times, **P132** 6 times |
| 2 | be0b5048 | 7402 | secure | 5,337 | **P36** 8 times |
| 3 | 5bf62eb9 | 7403 | groups | | none |
| 4 | 5bf62eb9 | 7404 | plain | 5,373 and 172 | **P68**; **P36** and **P42** once each |
| 5 | b53ae29a | 7405 | groups | | none |
| 6 | b53ae29a | 7406 | secure | 5,766 and 208 | **P199**, for one customer that was undecided |
| 7 | 744f7263 | 7407 | groups | | none |
| 8 | 744f7263 | 7408 | plain, 28 episodes | 785 and 28 | **P42** twice |
| 9 | 744f7263 | 7409 | secure, 18 episodes | 544 and 25 | **P36** once |

No round found a loss or a wrong answer. **None logged that states may differ.** That is nine rounds, of which four played every episode, where the known issue asks for a hundred.

## What failed

**P36, P42 and P132.** An edge gave `TRYAGAIN` during a fault that it should hide, after 5 to 220 ms. A probe used to keep only the first word of its error. In rounds 8 and 9 it kept all, and each was "overloaded". Whether calm cores are spared is not known, so no whole plain or secure round of this code has passed.

**P68.** `backup --salvage` panicked on every folder. The new credit had added a method that the offline replay lacked. It was mended in 25f61770, before the round had ended.

**P199.** The search gave up on a salvaged copy. That may be of any moment of five minutes, so each of six lost commands was tried in over a hundred periods. The copy's totals and statements were those that the live cluster gave at the end, whose history held. The search now skips idle time before a copy too. A history of that shape is held in a second, and the round's own was not judged again.

## Later, on calmer cores

A whole plain round of e40ba062 on eight cores of its own **passed,** with every episode, P36, P42 and P132 included. That was before the last change of the overload rules.

`faults.TestShort` failed once on c0a4044a: the search gave up on a customer with eight lost commands in a row, which had run over three periods. The store was right, since the history held once those were given the times that its statements showed.
The quicker passes now place a lost command only where the statements that are read next allow. That only leaves orders out. The same history then held, with the same patience, in 26 s, most of it in the pass that allows four in a row. Histories with more may still be left undecided.

## Beside the rounds

| what | commit | verdict |
|---|---|---|
| The 19 reproductions of the losses and wrong answers of 0.3 | 3213e83b | all held |
| The soak, for 75 s of `accounts` at 6,000 a second with ten faults | 3ec46a9e | 450,000 requests, none failed, and both audits were exact |
| The long tests of the fault suite and of the check from outside | e83c2c1a | 45 passed. `TestUpgrade` lost a file of Go's build cache. In `TestHostile`, two replicas took over ten seconds for a checkpoint, as [a known issue](../docs/known-issues.md) has it. A whole round shared its cores. Both passed on 53925de9 with the cores to themselves, but `TestHostile` took 122 s, where the suite expects 44. |
| An hour's soak, and `make faults` | | not run |

**Seed 160 of the simulator did not end,** inside `check`. An event's `left` is judged by a made-up look at the key, and that look counted as a write. For a lost command it has no end, so the search left it to the last, and then tried every set of lapsed holds. The event was right. The look is now placed where it first fits, and the same history takes half a second. Another mend, which first bounds the look by its event's time, only leaves orders out.

## Changed tests, read again

**`TestPipelinesOfLongRepliesAreSlowedAndLoseNone` had become weaker.** Its loaders that run at once had begun to declare their patience. In 0.3 they needed not, by P59 and P60, so the change hid a promise that 0.4 no longer keeps. The changelog had the step for users, but P59 had been reworded, and P60 said nothing. P59 has its words again, and both have the exception. The undeclared loaders are back beside the others, and must get either the right replies or `TRYAGAIN`, in order.

**`sim.TestADistantClusterIsKeptBusy` had been loosened after it failed,** from 85% within 400 ms to 80% within 700. By half seconds it gives 147, 35, 98, 46, 108 and 115%. So the first limit passes or fails by the phase. That is now a known issue, at the first limit.

Three more give something up, and stay as they are:

- The models of a cluster now tell an edge how long commands have queued, as real replicas do. Those of 0.3 do not, and two tests of `route` failed without it. So a new edge sheds a storm worse during an upgrade, and only one looser test bounds that.
- Stormy splits with accounts have sessions of five seconds. With an hour, dead edges' sessions filled a tiny store in four seeds.
- The check on a record in memory has one bit fewer, so P103's exception went from one in 500 million to one in 250 million.

The other changes are as strict as before, or stricter.

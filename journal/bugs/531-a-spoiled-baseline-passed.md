# 531. A spoiled baseline passed

**How it showed.** In [entry 124](../124-merges-on-two-cores.md#measured) a busy host raised the baseline's p99 to 156 ms, and the run passed.

**The cause.** Only the ratio was judged.

**The mend.** The baseline counts with the p99 of its median second, if that is lower, so a stall in it helps nothing. And the run fails as not judged if over 1%
of the baseline's requests missed, if its p99 is over 1.5 times its median second's or 1.25 times that of a part with cleanup, or if the host took over 2% of the
cores' time. `make p99` and `scripts/cleanup` both do so.

**The tests.** `workload.TestASpoiledBaselinePassesNothing` and `TestAStallDoesNotRaiseTheUsualP99`. The scripts' own checks have none.

**The cost.** `bench --max-slowdown` cannot pass where the usual p99 is over 20 ms. The report has a new field, `usual_p99_ms`.

**The attack.** With the check of the baseline taken out, `TestASpoiledBaselinePassesNothing` fails in three of its cases.
One round of `scripts/cleanup`, with few keys on an overloaded machine, ran to its end, called its baseline spoiled, and failed as it should. No passing round was run.

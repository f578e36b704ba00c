# 4408. Slowing down for a laggard

[3216](bugs/3216-an-overload-leaves-no-replica-to-spare.md) names two mends for a kill after an overload. The first has now been built.

**The attempt.** While more than a majority is connected, a replica proposes only if one more than a majority is within 50 extensions of its base.

**The result,** in the simulator, with three replicas of which one has a fifth of the others' time:

| | without | with |
|---|---|---|
| a write's wait after the kill | 1,462 ms | 342 ms |
| commands sent in 3 s by 40 callers, with no kill | 21,560 | 11,520 |
| of those, answered within 20 ms | 99.8% | 90% |

**Why it was not kept.** One sick machine then halves the whole cluster, where a dead one costs nothing. That needs one fault, and the stop needs two.

The second way, to vote for what a replica cannot apply yet, is still not built. So this stays a known issue.

**Followers.** `-members -seed 8000136` met the same cause: seven followers stayed a second behind a lone voter that was as slow as they, and was never idle.
That is now a known issue too, and `sim.TestAFollowerThatFellBehindInAnOverload` is expected to fail.

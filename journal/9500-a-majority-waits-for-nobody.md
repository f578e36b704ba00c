# 9500. A majority waits for nobody

**Problem.** [The understudy](6403-an-understudy.md) made proposers keep the pace of the fourth replica of five. Independent checks showed that this [held back a sound majority](bugs/9501-two-slow-replicas-held-back-the-majority.md) at a light load, which breaks the promise that requests keep completing while a majority is connected.

## Options

| | refused of 36,000, with two slow links | silence after a kill that follows 12 s of overload, with two executors at 40% and 80% |
|---|---|---|
| the rule as it was | 6,439 to 12,740, on real processes | 37 and 33 ms, in the simulator |
| **no rule** | **0** | **2 s or more, and 977 ms** |

The refusals are the independent checks' figures. These three were only reasoned about, and not built:

- **Leave out a replica that is catching up.** That mends a zone that returns, and not two links that are too narrow.
- **Slow down by a third at most.** That still refuses requests at 70% of the capacity. And a replica at 40% of the others' speed falls behind all the same, so the silence would come back.
- **Slow down only if the three could not carry the load anyway.** Once they are slowed they look idle, and their queues look like an overload. Telling the two apart takes letting them run at full speed now and then, which is one more loop to tune. The rule had been mended twice already.

**The choice** is no rule. It removes 130 lines, a count of bytes on the path of every settled batch, and the measure of the farthest peer.

## Cost

K5 covers five voters again: after a long overload on unequal machines, the loss of one of the quickest three stops service until another has caught up. That takes an overload and a fault, where the rule did harm with a fault alone. `sim.TestAnOverloadLeavesAReplicaToSpare` is unchanged, but is now expected to fail. The only mend that costs neither is for a replica to vote on what it has no room to apply.

# 2090: Groups on separate machines

On one machine, groups share its cores and its disk, so [it cannot say](1721-what-groups-cost-an-edge.md) what they add. That leaves two questions.

1. Do three groups carry 2.6 times what one does, at the same miss share?
2. What do 15 replicas of eight cores reach of the target: 2 million commands a second of tagged `metered`, 200 million keys and 100,000 gateways, with a replica killed at the peak?

A lone request costs an edge and its generator about 33 µs each, so the target's gateways alone take 132 cores. The least that can answer is 15 machines for the replicas, and 30 of eight cores for the gateways.

# 3915. A count of lost reports ended with its edge

**Found by** [the new round of faults](3908-reports-through-a-round-of-faults.md), under the race detector on a crowded host.

**How it showed.** After an edge was stopped in an outage, 4 reports were unpaid, and no edge counted any.

**The cause.** They had been on their way as the replicas died. The stopping edge gave them up as `unknown`, and raised a metric that ended six seconds later. While calls were still draining, it also logged only ten such losses a second.

**The mend.** What an edge loses from the start of its stop on stays in the count that it leaves, so the next one counts it, as `unknown`. Every budget's loss is logged from then on. The round is unchanged.

**The test** is `envoy.TestWhatAnEdgeLosesAsItStopsIsCountedByTheNext`.

**The cost.** A scrape in those last seconds sees such a loss twice, once in each process.

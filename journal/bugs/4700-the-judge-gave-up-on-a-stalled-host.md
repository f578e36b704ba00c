# 4700. The judge gave up on a stalled host

**Found by** CI: `TestEveryWorkloadPassesOnARightStore/plans` was undecided, after 119 s.

**The cause.** The host had stalled for seconds, so hundreds of calls were open at once on eight connections. Most of their orders fit for a long way, and the search tried them all before it came back to its mistake.

**The mend.** A reply that says when a window or a period ends also says when its command ran. The search now first looks among the orders that agree with those dates (`check/dates.go`). It only narrows each command's interval, so whatever it finds is an order of the whole recording. If it finds none, the old search runs.

| 48 recordings of `plans` under `-race`, six at a time on three busy cores | stuck for 20,000 steps |
|---|---|
| without dates | 3 |
| with dates | 0 |

**The test** is `TestCallsOfAStalledHostAreDecidedByTheirDates`, on one of those three. The test that failed is unchanged.

**Wrong guesses.** A window that ends during the run was not the cause. Nor did it show when a calm run's intervals were widened afterwards.

**What is left.** The same dates decided a spend on keys that customers share (t9) in 6 runs of 10, with a hundredth of the usual patience; one run without them was undecided. So `plans.json` keeps its easier form. Dates do nothing for a backlog of lost closes (t12), which have no replies.

# The laggard that hovered

**Problem.** At 1,000,000 commands a second on separate machines, a replica that had been stopped gained at first, and then stayed a second or two behind until the load ended. `scripts/scenario lag` shows it on one machine: it freezes a replica for 3 s under load, and prints the gap.

**Wrong guess: it is simply not fast enough.** So we first built a brake on the others. Then we timed the laggard's turns. While it read a peer's log it applied 3,300,000 commands a second, twice what was being made. The trouble began when it came near enough to use live traffic: it took a million commands into its window at once. Single turns then lasted up to 370 ms, its heap grew to 865 MiB, and it did about 2,000,000 a second, all to cast votes that came too late.

**Choice.** While a replica has chosen extensions to apply, it takes a sixteenth of a lane's cap beyond them, and no more (`mayTake`, in `paxos/lane.go`). Two smaller things went with it: fast votes are no longer tallied after every extension of history, and a donor skips what its reader has since had live.

A first version applied the limit only while the replica did not call itself caught up. That was not enough: at its speed, a million commands behind already counts as caught up.

| load, keys | before: seconds to draw level | peak resident, MiB | after | peak resident |
|---|---|---|---|---|
| the peak, 2 million | 7; 8.5 | 1,155; 1,274 | 3; 3; 3.5; 4 | 629 to 664 |
| 1,400,000/s, 2 million | 4.5 | 1,060 | 2; 4.5 | 552; 702 |
| 1,000,000/s, 20 million | not while the load lasted | 2,484 | 3.5; 6; 7 | 1,824 to 2,008 |

The times count samples half a second apart. Most of these runs had some version of the brake compiled in.

**The brake lost** (`experiments/brake`). It holds new commands to four fifths of a laggard's speed. An equal replica no longer needs that, so we tried it on one held to a single core, at the peak:

| | cluster, thousands/s | the laggard's gap, millions |
|---|---|---|
| no brake | 1,668 | 4.5 to 11.9 in 15 s, and growing |
| a floor set by the others' own speed | 1,419; 1,336 | 4.5 to 5.9 |
| a floor of 500,000, speed over 2 s | 1,154 | 3.6 to 6.8 |
| the same, over 8 s | 1,141 | 3.6 to 8.7, for 45 s |

It kept the gap from growing, cost up to a third of the peak, and never brought the replica level. Nobody slows down for a laggard.

**Still so.**
- A replica much slower than its peers does not catch up near the peak.
- At 1,000,000 a second on 20 million keys, these runs had a p99 of 164 to 459 ms, with a checkpoint in them.
- Three runs at 1,400,000 a second, each the first on a fresh machine, went badly for all five, and up to 745,000 requests were refused. In the two that we traced, the base nearly stood still for seconds. One was after the change, with 36,000. We did not find the cause.

# A good clock, spoiled by slow messages

## The problem

The check from outside, run after what we took for the last change, broke one round of nine with faults of 50 ms. Two `TH.WINDOW` replies were dated 54 ms before their requests were sent; the suite allows 50. A wiped replica had just joined, one other was down, and the machine's load average was about 140. No clock was wrong.

A stamp was the median of the replicas' clocks, each read from one-way beacons. A delay makes a reading look earlier, so we kept the highest of the last second. But a replica that has just installed a snapshot has only a few readings, all taken behind a backlog. Two late readings of four move the median. The record does not say which replica stamped those commands, so this cause is inferred: from the moment, from the equal error of two commands 50 ms apart, and from a test that shows the mechanism.

## Options

| | |
|---|---|
| Serve only after a second of readings | Makes it rarer, slows every start, and leaves a replica that lags, or a far one, stamping late for good. |
| Serve only once the error is provably small | Never, across an ocean. |
| **Bracket each clock by round trips** | A beacon echoes the last one heard, with the time of hearing. That bounds the peer's clock from above as well. |

The stamp is now the replica's own clock, moved as little as puts it between the median of the lower bounds and that of the upper. Delay only widens the bracket, so a good clock stays exact. A wild one is put right to within one message's delay. That error used to be only backward, and can now be forward, which the agreed clock never takes back. The rest of the price is 40 bytes in a beacon and one round trip before a replica serves.

**Checked from outside** afterwards, with the links between replicas delayed by 80 ms: the old code dated replies up to 84 ms early, and the new under 1 ms, through 17 restarts.

**Wrong guess.** We had thought of the median as a defence with no cost, and tested it only against wrong clocks.

**The first tests missed two planted bugs,** as did 300 seeds: an echo with too early a time, and an upper bound that is never renewed. They made up their beacons, so the sender's half never ran, and they set no clock after an echo. Now three replicas exchange real frames over slow links, and both bugs are in the table that `make mutants` plants.

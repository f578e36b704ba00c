# No barrier waits for a mass of holds

**Problem.** A barrier reports the first 2,048 lapses, from one sorted list of all holds. Those that a counter had lost were still in that list, and could not count toward the limit,
since another replica may have swept them. So a barrier looked at each, for 0.8 s a million. That was known of a deleted key.
It was just as true of **any write that passed the ends of its key's holds**, which is what happens to a busy budget when its gateways die.

**Roofline.** The 2,048 events themselves, about 4 ms.

## Options

| | |
|---|---|
| list counters by their first hold, and not holds | Exact for any deletion. But after a barrier that overflows, a million counters may have to be listed anew before the next. Not built. |
| remember which sets were lost, and skip their holds without a look | A few ms a million, so no bound. Not built. |
| count lost holds toward the limit | Replicas would differ. |
| **a command unlists up to 256, and a counter has any more in a list of its own** | One look at the counter says which part of its list is due. The barrier merges the lists. |

## What it gained

The barrier, with a million holds that end within a second (`BenchmarkMassOfHolds`, one run each on a busy machine), in ms:

| | before | after |
|---|---|---|
| one key, written after their ends | 782 | 0.4 |
| one key, deleted | 828 | 0.6 |
| 10,000 keys, written | 860 | 1.7 |
| 10,000 keys, deleted | 762 | 1.1 |
| nothing touches the key | 5 | 9 |
| 10,000 keys that have expired | 1,049 | 574 |

The barriers of 5 and 9 ms are the same 2,048 events. In 25 runs such a barrier took 3.9 ms. `TestNobodyWaitsForAMassOfHolds` counts the work of each command, barrier and step of the sweeper.

**The cost.** Listing and unlisting rose from about 170 to 350 ns a command on `requests`, where busy counters now have lists of their own, which leave the cache. Two short cuts came later, and were not measured alone.

## What stands in the way

Holds that outlive many expired keys are lost with no command to unlist them. That remains a [known issue](../docs/known-issues.md).
And the limit is for each command: a job of 256 commands that each pass 100 lapses takes the sum of them, which we put at over 15 ms.

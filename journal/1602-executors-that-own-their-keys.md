# Executors that own their keys

**Problem.** One executor limits the peak of `metered`, even [a lean one](1600-decode-a-command-once.md). The loops of entry 41 lost because they met at every
turn. Would executors win that own their keys for good, and meet only for a command on several owners' keys?

[experiments/owners](../experiments/owners) gives each owner its own table, sweeper, changes and spinning thread. It flatters the design: there are no sessions, and the commands are
dealt out beforehand. The replies were the same for every number of owners.

Wall time for a command, in ns, with a tenth of the keys. Three runs on four cores of a busy 32-core AMD virtual machine, which hurts threads that wait for each other most:

| owners | 1 | 2 | 4 |
|---|---|---|---|
| metered | 979; 851; 1,176 | 1,328; 1,024; 1,179 | 1,139; 1,684; 1,067 |
| combined | 859; 750; 1,059 | 878; 658; 854 | 2,640; 852; 825 |
| one-hot-key | 342; 273; 285 | 186; 168; 213 | 109; 149; 178 |
| long-keys | 360; 440; 427 | 209; 225; 339 | 128; 187; 486 |
| holds | 471; 500; 482 | 305; 306; 608 | 438; 173; 385 |

With two owners 18% of `metered`'s commands meet, and with four 22%. Of `combined`'s 3% do, and in the other three none.

**One executor stays.** Owners scale where nothing meets, and those loads are the cheapest already. On `metered` they meet every few commands, so each waits for the slowest, and the
records of a meeting cross between cores. The request that we build for has an id around several limits and budgets, so nearly every one would meet.

**Not built:** owners that go on with other keys while a meeting is pending. That needs a queue for each key, and an owner for sessions, whose chains cross keys. It is the design to try next, on a calm machine.

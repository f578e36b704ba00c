# 8300. A few old commands passed for a storm

**Found by** the check from outside on crowded cores ([7401](../7401-rounds-of-the-check-from-outside-with-accounts.md#what-failed)). An edge gave probes the `TRYAGAIN` of an overload during a fault, after as little as 5 ms. That broke P36, P42 and P132.

**The cause.** We printed each verdict in 90 s of kills and freezes on two cores. There were 13 verdicts of overload, five of them at edges, and no queue held more than ten commands.
A verdict needs a backlog of 1,024, or 512 on a replica. Part of a backlog may be in the sockets, so it was also estimated by Little's law: one interval's rate times its mean age.
But a command that has waited for its own connection, or that a fault has held up, reaches the queue seconds old. Seven commands with a cost of 38 and a mean age of 1.4 s left in 26 ms, and so passed for 1,999.
The user was then overloaded for half a second, in which whatever waited 3 ms was refused. Crowded cores only made such waits common.

**The mend.** The estimate is now what has left within one such age, since only those commands can have waited together. It is the same in a steady storm. Commands that miss their deadlines are counted in the same way.

| the same episodes, for 90 s | verdicts at edges | at replicas |
|---|---|---|
| before | 5 | 8 |
| after | 0 | 2 |

Those two had backlogs of over 512. An edge hides a replica's refusal. Both rounds passed, since no probe met the five verdicts while it had to be spared, so the verdicts are the evidence and the rounds are not.

A whole plain round with seed 7401 then passed on three cores, which it shared with other tests for part of the time.

**Our first guess was wrong:** that a loader's patient commands were counted in the backlog. They are, but no verdict came from that.

The test is `TestAClumpOfLateCommandsIsNoStorm`.

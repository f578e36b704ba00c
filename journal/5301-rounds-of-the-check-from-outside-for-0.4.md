# 5301: Rounds of the check from outside for 0.4

Rounds 1 to 15 ran on five cores of their own, one of which the soak shared from round 6 on. [5300](5300-checks-that-can-pass.md) has the changes to the judges.
Rounds 1 to 4 ran 0.3's store.

| round | commit | seed | kind | verdict |
|---|---|---|---|---|
| 1 | dab38e5e | 5301 | plain | one group undecided, which is held by today's search |
| 2 | dab38e5e | 5302 | secure | **P36** and **P27** |
| 3 | dab38e5e | 5303 | groups | passed |
| 4 | dab38e5e | 5304 | plain | **P41**; two groups undecided, which are held by today's search |
| 5 | 14bca913 | 5305 | plain | **P41**; one group undecided, likewise |
| 6 | 5bc20f13 | 5306 | 79 episodes aimed at differing states | passed |
| 7 | 46118ccf | 5307 | 25 episodes under the race detector | no race. P48 broke, since the detector's memory counts; one group undecided, likewise |
| 8 | 9ef50ae0 | 5308 | secure | **P41**, and two groups broken (**P27**; **P7**, P13, P14, P91) |
| 9 | 9ef50ae0 | 5309 | groups | passed |
| 10 | 9ef50ae0 | 5310 | plain | **P41** |
| 11 | 0e28c01d | 5311 | secure | **P59**; every group held |
| 12 | 0e28c01d | 5312 | groups | passed |
| 13 | 0e28c01d | 5313 | `no-coordinator` alone | **P41**, in 1 freeze of 60 |
| 14 | ed586bf9 | 101 | plain | passed, though other tests shared its cores for most of it |
| 15 | ed586bf9 | 102 | secure | **P59**; every group held |
| 16 | 3950584b | 6201 | plain, on three busy cores | passed |
| 17 | 5a13231f | 1 | `loaders` alone, likewise | **P59**, which that commit narrowed: loaders must now declare their patience, and the episode's do |
| 18 | just before 3cafd076 | 6202 | secure, likewise | **P41**, **P36** and **P132**; every group held |

So two plain rounds have passed, and no secure one. The last search gave up on none of round 11's 8,217 groups.

## After the rebuild of the request path

Rounds 16 and 18 had the new sessions, and the second also the refusals by age. They judged 905,000 replies of deep pipelines, each against its one right value, and none was wrong.
They had three cores of a machine with a load of 60, where a timed round wants five calm ones. So what follows may be the machine's doing. **None of it was traced.**

| in round 18 | |
|---|---|
| P36 once, in `long-absence`, and P132 14 times, first in `members-heal` | An edge gave probes `TRYAGAIN` after 7 to 53 ms in the four that were read. That looks like an overload's refusal. Credit was loosened afterwards, in 835f9d26. |
| P41 in 3 freezes of 5 | It had been about one in 25, and was none of 5 in round 16. |
| `greedy-tenant` took 348 s | That is over a second for each `SET` into a full share. No earlier build was timed on these cores. |
| `loaders` took 456 s | In plain rounds it took 231 s here, and 290 s on e26063bf, where it also broke P59 by standing still. |

An undeclared loader lost nine commands in ten once another connection of its user sent 32 KiB at once, on 5a13231f. So `undeclared-loaders` has those rest.

## The broken groups

All three were in a full share. In each, a settle of no hold left its name open, and a later reserve of that name did not get `ERR`. The two of round 8 hold if that settle is replaced by a refused debit; that of round 2 was only read.
That was a known issue, and was mended after those builds. Round 11 had no such group.

## P36: a Go client got `TRYAGAIN` from a full store

The reply was "the command was withdrawn". The store was full and one replica was dead. By reading: the client had a copy at each edge. One edge was told `OOM` while a copy of its own was in doubt, and so withdrew the number.
The other edge's copy then met that withdrawal, and the client passed that reply on, even if it had heard the `OOM` already. A scripted test shows both orders. The round's logs cannot prove that this is what happened, and do not say why the call took 1.5 s.

The client now passes on the verdict that it has, or waits for the other copy's reply. To send the command again under a new number was considered first. But the queue takes such a command back as part of a deep pipeline, without its caller's deadline.

## P41

It is still open, for the reason in [700](bugs/700-an-addition-waited-for-a-frozen-coordinator.md): only a coordinator can settle a barrier.
That entry blamed most of the barriers on the scrubs, each of which asked for one after every copy. A scrub now spends its pause waiting for a barrier that comes anyway, and asks only when that has run out. In the simulator an idle cluster passed 118 barriers before, and now as many as without scrubs, 57.

Additions waited in 2 freezes of 20 before that change, and in 3 of 75 after it. That is too few to prove a gain. At one in 25, a third of all runs of `make outside` still fail by this alone.

## P59: a deep pipeline stood still

In round 11 a pipeline of 100,000 at a replica got fewer than 100 replies in ten seconds, after 77,000 had been answered. Nothing was refused. **It was not traced.**
The episode takes 19 to 26 s in plain rounds, and 88 to 107 s in secure ones, also on 0.3. The store was full for most of those ten seconds, and coordination had changed hands every few seconds, so the cores were short.

Round 15 did the same, again at a replica's own port, with 3,310 replies to go after 96 s. Its cores were its own by then, and coordination had last changed a minute before.
That is both secure rounds since settles can be refused, against neither of the two before. So a change of 0.4 may be the cause, and the slow pace under shares is where to look first.

## The line that states may differ

**It did not come again, and its cause was not found.**

Round 6 saved checkpoints four times as often, and scrubbed every 0.3 s in place of 10. Its build tried to update its machine after every fetched state, which otherwise happened twice in three rounds. It fetched 73 states. How many of those became updates was not recorded.
Round 7 looked for a buffer that is reused while the executor has it, which the simulator cannot see. The detector does not watch mapped memory.

| read | why it is not the cause |
|---|---|
| A sum that starts again, after a load, an update or a change of voters | Each new machine and each new seat has a new name in its beacons and an empty jury, so no gap is compared across one. |
| Barriers without their commands, in a hollow replica | It gives no sums until it is whole, which takes a new machine. |
| Late beacons, and two processes with one id | A gap is kept with its process, and a late sum is compared with ours of the same era. |
| A stale `ordered` flag during sweeps | The sweeper cannot reach the recorder. |
| Old files, or a peer's, under a running replica | The catalog in memory vouches for each index, and that for each section. |
| A scrub's copy against the disk | Whatever changes during the copy is in a delta, and removals are kept. |

Not cleared by reading: the time at which a command runs if its proposer has learned it fast and the others find it late, and a start on a peer's catalog beside one's own log, which nothing binds together but the replay's own checks.

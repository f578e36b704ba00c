# 6401. Four delays under load

**Problem.** The documents, and a story with one command at each replica, said that the classic path takes four message delays. With a delay on every link, a pipeline's median was 4.45 round trips, half of one more than that allows.

**Cause.** A command with two clean votes is undecided until a majority has confirmed its stamp, and each vote log counted only as far as its first clean vote on such a command. A voter's own newest batch reaches the coordinator together with its vote, and the coordinator adds the second. So under load every log was cut one delay short. With a single command nothing lies behind the cut, which is why no story showed it.

**The mend.** The proposer's log is not cut. If a command has four clean votes, two of them are among any three logs that place a rival, and one of those two is not the proposer's. That one is cut, unless it met the rival first. With three replicas one vote places a command, so there the log is still cut, and that costs nothing.

These are from version 0.3, with this change alone:

| | before | after |
|---|---|---|
| a pipeline's median in virtual time, in round trips with the gateway's and the edge's | 4.45 | 3.7 |
| proposed to chosen, real processes, 50 ms each way | 244 ms | 217 ms |
| loopback | 3.44 ms | 3.43 ms |

`TestUnderLoadACommandTakesTwoDelaysOrFour` now counts the delays with every replica proposing, for three, five and seven.

## The model

With five replicas `stamps.pml` was stopped unfinished after 24 million states. It tried 180 transitions in each, most of which did nothing. It now drops a choice as soon as that cannot lead to a step, which leaves the same 414,919 states for three replicas. The search is also split by when each command is sent, into nine runs with 32 million states in all. The longest took 11 minutes on a busy core. All hold. Sparing a second log, or the proposer's among three replicas, breaks it at once.

## What is left

The aim was 3.5 round trips. The floor is 3 for a fast command and 4 for a classic one, of which the gateway's and the edge's are two. A pipeline's replies leave in order, so one classic command holds up the fast ones behind it. Less needs fewer collisions. [A sketch](6400-fast-ballots-stay.md#other-sketches-that-lost) that sends each key to one lane, and lets a lane's own rivals be clean, reached 3.0 on `norrland`. To be safe, a command would have to be clean only if its rivals in the lane are, and be picked only when they are, through every rule about late stamps. That has no model, and was not built.

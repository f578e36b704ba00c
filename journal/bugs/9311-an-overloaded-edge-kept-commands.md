# With groups, an overloaded edge kept commands for 20 s

**Who found it.** An independent check of the store's limits. It fits what four edges of fifteen did in [8402](../8402-the-harder-target.md).

**How it showed.** Two groups, and one edge with eight threads on two cores. 6,000 connections sent over a million commands a second for one group's keys. The longest waits were 7 to 20 s, the edge took 2 GiB, and it was slow for seconds after the load. With one group the longest was under 2 s.

**The causes.** A front end refuses input unread only if *every* group is overloaded, so all commands went to the one loop. Its inbox has no bound, so its turns grew. Replies waited there too, and the credit took that for distance: it rose from 2,000 to 155,000.

**What I tried.** All runs were on a machine with three or four runnable threads for each core, so they compare only with each other.

| build | longest wait | most credit | what was wrong |
|---|---|---|---|
| 0.4, at two rates | 20 and 21.5 s | 110,000 and 126,000 | |
| any group is enough while the loop is behind, and no reply is timed then | 6.8 s | 6,400 | The credit froze, so 40,000 a second were still refused 14 s after the load. |
| the same, with the loop's lag taken off each round trip | 8.7 s | 114,000 | Each refused read still posts its count to the loop, and fresh input is not refused. |
| `Submit` itself refuses while the loop is behind, by each command's group | 4.3 s, and 20.7 s at five times the rate | 11,000 and 29,000 | The loop kept up. But the front ends encoded all that they refused, and the backlog moved to the sockets. |
| **that, and any group is enough for input that has gathered for 20 ms** | 11.8 and 13.4 s | 5,700 and 2,700 | |
| 0.4 with one group, as the control | 18.9 and 15.6 s | 5,000 and 1,100 | Its two cores were shared, and could not even refuse that much. |

**The mend** is the last build, with the lag taken off the round trips. While the oldest submission has waited over 20 ms for the loop, the caller's own thread refuses the commands for a group in which its user is overloaded, and keeps the count for later. So the inbox is bounded by age, and a mere pause refuses nothing. In those runs an edge with groups then did what one without does.

**What is not shown.** The case that first showed this has not been seen to pass, since it needs twelve calm cores. At its full rate it failed with the mend too, once with a wait of 43 s, in which the edge got so little of its shared cores that it refused only 100,000 commands in some seconds. With the edge on quieter cores the load itself was starved. The longest wait was then 1.1 s and the credit 7,700, against 5.2 s and 175,000 for 0.4, which was also sent more. So K65 stays open until this has been run on a calm machine.

**The cost.** A connection that uses an overloaded group can have its other keys refused too, but only while the edge is over 20 ms behind with reading it. Each delivery takes a lock that is hardly ever contended.

**Tests.** `uplink.TestALoopThatIsBehindGetsNoCommandsForAnOverloadedGroup`, `TestOneOverloadedGroupIsEnoughOnlyForInputThatHasGatheredForLong` and `session.TestTheClientsOwnBacklogIsNoPath`.

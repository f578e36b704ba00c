# 4204. A distant replica runs scripts that use the time

**Found by** reading, in [3615](3615-four-bugs-of-scripts-and-holds-that-stay-open.md). At a replica 200 ms from the others, each such script got `TRYAGAIN`.

**Cause.** Every batch of that replica is late, and a commit could be late by 100 ms at most.

**Mend.** In format 9 a commit that insists for over 250 ms gets a sixteenth of that more. Only a distant runner insists so long, and the sixteenth is within its round trip, which P115 allows for.
A runner whose round trip is over 250 ms also insists after one failure, since a deadline of a second has no time for three runs.

**Test.** `sim.TestAScriptThatUsesTheTimeRunsAtADistantReplica`, from 120 to 250 ms each way. Its last part, at 350 ms, is expected to fail. That failed with a deadline of three seconds too, and was not traced. A barrier fails every such commit that is on its way.
To insist from the first run would let every script of a distant cluster be proposed seconds after its draft.

**Cost.** Such a script takes two or three runs there. The lives that it sets count from before its commit set out. After one failure, and not two, it may make writers wait, and be proposed as late as it insists.

**What stays.** An independent check on real processes saw up to a fifth of such scripts still fail, from 80 to 250 ms each way. Before, over half failed at 80 ms, and all from 120 ms.

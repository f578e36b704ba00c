# 7600. A hundred refusals in a second

**How it showed.** `server.TestAHostileTenantStopsAtItsShare` failed under the race detector, after 185 s in place of 54. It had timed out once before.

**Our guess was a livelock** between packs, claims and the new credit. It was none, and the edges were not involved. A line for each pipeline showed this, on five crowded cores:

| a pipeline of 100, in a full share | at an edge | at a replica's own port |
|---|---|---|
| new keys | 30 to 70 ms | 30 to 130 ms |
| holds on one budget, or debits of it with ids | 30 to 80 ms | **1 s, and the last third got `TRYAGAIN`** |
| transactions with a `RENAME` of one key | 4 to 7 s, or cut off at 1 s | the same |

**The cause.** At a replica, a hold keeps its key until it is answered ([944](944-a-write-overtook-a-repeat.md)), so the gate joins those behind it into one transaction. That gets `OOM`, and goes again a part at a time.
Before each refusal the replica proposes a probe, which is a round of the protocol. The test ended only when a whole pipeline had nothing but `OOM`: that is, when a hundred rounds fitted in the deadline of one second.
With rounds of 10 ms it waited for luck, which took 45 s here. 0.3 does the same: under this test it was still at the holds after 40 s. And [129](../129-a-tenant-at-its-limit.md) had met this with scripts.

**The test** now waits for a hundred refusals in a row, with nothing else between them, and halves a pipeline that outlasts the deadline. Holds then take 3 s. It passed on two crowded cores, in 90 s.

**The store is as it was,** and this is now a known issue.

| option | why not |
|---|---|
| The replica keeps holds and ids in order, so that they need no gate | A repeat would be judged before the first try had run, and could get `OOM` for what was charged. |
| A probe vouches for every command that came before it | A command's date is the earliest that it may have come. This needs the latest, from the front end and through the queue. It is the best way that we see. |
| The refusal says that each part would get it too | It helps only while all are refused, and every front end would have to take the mark off. |

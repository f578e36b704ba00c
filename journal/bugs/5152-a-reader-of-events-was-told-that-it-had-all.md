# 5152. A reader of events was told that it had all

**How it showed.** Once, the check from outside read from `0` and lacked a `lapsed` event. The round's record was not kept.

**Wrong guesses.** That the lapse was never noted: by a read that became a write, a sweep, or a list that a load had rebuilt. Reading found no such way.

**Cause.** Only the first page passes a fence. The check asks for each page through another process, and the lapse is its last event. A replica that had reached the cursor, but not the next barrier, answered with no events and no `more`.
A test that only froze a replica did not show it. With 800 KB of writes for that replica to work through, it did in the first two rounds of each of three runs. That this was the one case seen is an inference.

**Mend.** Before a replica ends a read from a cursor, it runs an empty command, which comes after every barrier that any replica has passed, and reads again.
A fence would cost a barrier for each poll. A cursor that names the end would not be understood by 0.3's edges.

**Test.** `TestAReplicaThatLagsDoesNotEndAReadOfEventsEarly`. **Cost.** One round trip for each last page, which overload can refuse.

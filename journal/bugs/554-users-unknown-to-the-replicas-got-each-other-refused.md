# 554. Users unknown to the replicas got each other refused

**How it showed.** The attacks of [190](190-slow-scripts-filled-an-edges-link.md) to [192](192-long-reads-through-an-edge-named-no-user.md) were run again, with replicas
that did not know the edge's users. Another user had 1 to 5 scripts refused in ten seconds, at 256 MiB also plain debits, and 8 of 10 long reads.

**The cause.** To the replicas they were all the edge: one session, one turn in the runner, one part of its memory.

**The mend.** What the edge has is now divided among them, so that naming more users gains it nothing.

- The edge names such a user with its calls and writes, as it did with its reads. In the runner, those behind one user take turns within its turn, also on one key.
- One who has few tasks may pass the user's part of the runner's memory, by a third.
- Each has a session of its own in the edge's share, so a slow script holds back only its own acknowledgements. It may have 8,192 writes unacknowledged, and 256 that may get long replies.

All four attacks now get nobody refused.

**The test.** `session.TestGuestsWhomTheReplicasDoNotKnowAreKeptApart` and `script.TestThoseBehindOneUserTakeTurnsAndLeaveEachOtherRoom`.

**The cost.** The attacker's own scripts fell from about 1,600 a second to 450. A frame more in a pack for each guest with scripts that only read. One client that makes up callers
can take two thirds of the runner's memory, where it took half. Speed was not measured otherwise.

**The attack.** 256 of the longest replies are more than small bounds allow an edge. [Entry 622](622-one-lodger-filled-an-edges-share.md) mends that.

# 382. Many guests filled the room for sessions

**How it showed.** At `--max-memory 160MiB` and `--max-disk 16MiB`, the users of one edge each ran one short script. After 8,477 of them every write through the edge got `TRYAGAIN`, a plain `INCR` of another user too. Sessions last ten minutes, and each edge has its own, so a few hundred users at a few dozen edges would do the same.

**The cause.** Since [entry 191](191-one-user-filled-an-edges-room-for-sessions.md), one call gave a user a session of its own. Each is its owner's first, and so is taken while there is any room at all.

**The mend.** Once an edge has 128 guests, a call alone makes no more. A user who gets a long reply or has much in flight still becomes one, and those are the ones who can fill a session.

**The test.** `session.TestACrowdOfLightUsersDoesNotGetASessionEach`. With real processes, all of 15,000 such users were served.

**The cost.** At such an edge, a light user's slow script holds back the acknowledgements of other light users, whose replies are short. Heavy users still take a session each at each edge, which [the limits](../../docs/reference/limits.md#an-edges-users) say to allow for.

**The attack.** Somebody else sent scripts of 1,000 users through one edge at the least bounds, a fifth of them with long replies, while replicas were killed in turn.
Every count was right and in order. But those users filled nine tenths of the room for sessions. They were then often refused, and so was one of a light user's 1,806 debits.
[Entry 907](907-a-crowd-left-no-room-for-short-replies.md) mends that.

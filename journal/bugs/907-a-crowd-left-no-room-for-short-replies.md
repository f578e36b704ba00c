# 907. A crowd left no room for short replies

**How it showed.** At the least bounds, a thousand users with replies of a few kilobytes [filled the room for sessions](382-many-guests-filled-the-room-for-sessions.md), and a light user's debit got `TRYAGAIN`. Found by a tester, on real processes.

**The cause.** Long replies were refused first only inside each user's share. A user's first reply was taken while there was any room at all.

**The mend.** A kilobyte is kept for each user who has a session, up to a quarter of the room (`quota/share.go`). A long reply cannot take it, and a new session only half.
It grows with the users, so that a few who take much do not get another's long reply refused any sooner than before.

**The test.** `quota.TestALightUserBesideAThousandBusyOnes`, which used to be expected to fail, with a planted bug in `tenants.patch`. The run on real processes was not repeated.

**The cost.** In such a crowd, long replies are refused when the room is three quarters full, and new sessions at seven eighths. No format changed.

**What no rule can end.** A reply must be kept until it is acknowledged, and the room is bounded. So of enough users who each send what a light one does, and acknowledge nothing, one must be refused.
Nothing tells that one from the light user. A rule can only change how many it takes, which is few if they pile up all the short replies that they may.
`quota.TestALightUserBesideAThousandWhoPileUpShortReplies` is expected to fail.

# A load stood still beside its own user's requests

**Found by** an independent check of the limits.

**How it showed.** A patient loader got no reply for 17 s, and no error, while 400 other callers of its user kept an edge busy and a second user sent ten reads a second.

**The cause.** A load that gives way to another user keeps a quarter of the room in flight. All that its user had in flight was counted against that quarter, hurried commands too.

**The mend.** Only the user's patient commands count. The queue takes them to be answered once as much has been served as was in flight when they left, so its owners need not tell it which are which.

**The cost.** None that we know of. This does not explain K53, which is older than that rule.

**Test.** `admit.TestALoadMovesBesideItsOwnUsersRequests`.

# 1442. Planted bugs that only pinned a tuning choice

**Problem.** 254 commits had touched the 803 planted bugs, 21 of them only to follow other code. A bug that guards no promise is upkeep for nothing.

**Method.** The names of all 803 were read against the promises, the smaller ones included. For the fifty or so that sounded like tuning, the changed lines were read too.
A bug was dropped only if the product keeps every promise with the bug in it. In doubt it stayed. Its test stays in either case.

| dropped | its test, which stays | why |
|---|---|---|
| a line that changes its order in a mere slow spell | `TestALineKeepsItsOrderThroughAPause` | It pins the threshold at which connections are served in another order. No order between connections is promised. |
| a worker that takes the only thread from the loop | `TestWithOneThreadTheLoopRunsEveryConnection` | It pins the size of the pool on one thread. The answers are the same, and no speed is promised there. |
| a leap that gets a tight limit at once | `TestALeapKeepsTheStartingCreditForASecond` | It pins how long a sudden rise in load keeps the starting credit. That a load below capacity is not refused keeps its own bugs, and so does the end of a leap. |
| a sweep that waits for an empty store to fill | `TestGarbageStaysInProportionToWhatIsAlive` | It pins how eagerly a store with plenty of room is swept. The bound, and the return of room in a full store, keep their own bugs. |
| a merge that rushes after each delta | `TestAFullStoreMergesAtAnEvenPace` | It pins the estimate by which a merge is paced. The merge only ends sooner. |
| a merge to a checkpoint that frees nothing | `TestAFullStoreMergesAtAnEvenPace` | It pins which checkpoint a merge aims for. The other choice costs one more merge, and breaks no bound. |
| a merge that stays at low priority however late | `TestAMergeThatLagsLeavesLowPriorityInTime` | It changes one tuning constant, from 0.1 to 0.9. |
| a storm's idle connections that are each asked about | `TestInputIsFoundWithoutAskingAboutEachSocket` | It pins a saving of system calls. The fallback gives the same answers. |

**Wrong guess.** We expected to drop a hundred or so, mostly of admission, storms and streaming. But that a storm ends with its cause, that a load below capacity is not refused,
and that a catch-up ends on a thin link are all promises, and those bugs break them.

**Kept, though close.**

| bug | why |
|---|---|
| a transfer that asks for few chunks at once | It is tuning, but every story must catch a bug, and the story small-snapshot-takes-few-round-trips would have to go with it. |
| a backup that sends a whole image at a time; a stream that never rests its donor | They guard p99 during backups and catch-up. |
| a transfer that waits longer after each lost piece; a transfer that throws late pieces away | A catch-up must end though every piece is slow. |
| a pipeline that asks for a loaded script at every miss | It bounds the work that one client can cause. |
| a coordinator that is blamed for slow votes, or for the distance | Needless elections interrupt service. |

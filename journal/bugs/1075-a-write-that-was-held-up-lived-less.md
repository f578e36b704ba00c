# 1075. A write that was held up lived less

**How it showed.** Found by a tester, on real processes, with right clocks. One replica's messages were held up for 500 ms. `SET k 1 PX 400` there got `OK`, and a reader that polled another replica all along never found the key.

**The cause.** A command's time is the latest of its stamp, the agreed clock and the last writes to its keys. Reads leave no time. So a write can be ordered after reads with later stamps, and its life still runs from its own.
The agreed clock limits that to about a second. The key never ends sooner than its time to live after the command was sent.

**A mend that failed.** Every replica ran every read, and a read of a missing key left its time there, as a deletion does. The test then passed. But a read now took room and made changes to save, for any name that it cared to ask for, and changed what `WATCH` sees.
`quota.TestEstimatesAreUpperBounds`, `TestCleanupIsInvisible` and `TestNothingThatAReaderSendsChangesAVersion` failed. To keep the bound, a full store would have to refuse reads, and a user who may only read could fill it.

**Why nothing smaller will do.** The write's end is part of the state, so it must be the same in every order that the protocol allows. It can depend only on the write, on barriers, and on commands that conflict with it.
One time for the reads of many keys would make each of those reads conflict with the writes of all of them. And the proposer cannot know, when it stamps, for how long its messages will be held up.
To refuse a late write takes a barrier that shows it to be late, so the limit stays the time between barriers.

**It is open.** `sim.TestAKeyWhoseWriteIsHeldUpLivesItsTime` is expected to fail. The check from outside does not see this: it lets a request take any time between its sending and its reply, whatever its place in the order.

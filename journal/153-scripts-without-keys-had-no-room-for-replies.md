# 153. Scripts without keys had no room for their replies

**How it showed.** A reader pipelined a script that has no keys and returns 56,000 bytes, and read nothing. The replica took 281 MiB under a bound of 160.

**The cause.** Room is set aside for commands that `MayNeedRunner`, and that knew a call only by its declared keys. See [entry 159](159-a-write-passed-a-transaction.md).

**The mend.** `MayNeedRunner` is true of every call.

**The test.** `resp.TestAScriptWithoutKeysWaitsForRoomForItsReply`. `TestLongRepliesComeAsIfOneByOneWithinAnyBudget` now draws such a script too.

**The cost.** A connection has no more such scripts in flight than it has of others. The loss of speed was not measured.

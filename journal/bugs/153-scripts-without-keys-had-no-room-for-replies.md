# 153. Scripts without keys had no room for their replies

**How it showed.** A reader pipelined a script that has no keys and returns 56,000 bytes, and read nothing. The replica took 281 MiB under a bound of 160.

**The cause.** Long replies are expected only of commands that `MayNeedRunner`, and that knew a call only by its declared keys. See [entry 159](159-a-write-passed-a-transaction.md).

**The mend.** `MayNeedRunner` is true of every call.

**The test.** `resp.TestRepliesOfScriptsWithoutKeysStayWithinTheBudget`. `TestLongRepliesComeAsIfOneByOneWithinAnyBudget` now draws such a script too.

**The cost.** Such a script counts as a read: a long reply that finds no room is thrown away, and the script is run again when there is room. The loss of speed was not measured.

**The attack.** Long replies that were never read were asked for inside `MULTI`, as errors, as statuses, after short ones, and on 200 connections. Under a bound of 160 MiB the replica took 92 at most.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.

# 178. Barriers starved long writes

**How it showed.** With `--max-disk 16MiB`, a pipeline of `SET`s of 32 KB strings made 9 writes a second.

**The cause.** Every barrier failed all the commits that had been drafted before it. Those still filled the log, which brought on the next barrier.

**The mend.** A commit that never used the time is *timeless*: it compares values, and runs later if it must. One that did use it still fails, but its proposer now sees that and keeps it out of the log, so failures no longer cause barriers.

**The test.** `script.TestAWriteOfAValueSurvivesABarrier` and `quota.TestOnlyACommitThatUsedTheTimeFailsAtABarrier`. The same pipeline now makes 567 writes a second, against 1,165 under a bound of 1 GiB. With `EX` on each `SET`, which uses the time, it makes 468 against 1,105. Each figure is one run on a busy machine.

**The cost.** A commit is a byte longer.

**The attack.** Somebody else went through each op that a timeless commit may hold, and compared drafted commands with the same run alone, with more watched buckets among them. None depended on the time. The rates were not measured again.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.

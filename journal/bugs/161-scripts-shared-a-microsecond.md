# 161. Scripts shared a microsecond

**How it showed.** The usual sliding log, which names each entry by `TIME`, admitted 2,625 requests under a limit of 100.

**The cause.** All the scripts of a round ran at one stamp, so their entries replaced each other.

**The mend.** A command that a runner runs comes at least a microsecond after the agreed clock and the last write to each of its keys. Its commit checks that. Deadlines can now pass inside a draft, so each command judges them anew.

**The test.** `script.TestASlidingLogAdmitsItsLimit`. `sim.TestWatchSeeds` checks the order of `TIME` through faults.

**The cost.** A key's time can be ahead of the stamps by a microsecond for each script of a round. If a hold ends in the middle of a round, the later commits may fail and run again. Not measured.

**The attack.** Somebody else pipelined the script on a real cluster, and the limit was passed as before: see [340](340-a-pipelines-scripts-still-shared-a-microsecond.md). Since then, eight connections with pipelines and transactions through four processes admit exactly 700 under a limit of 700.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.

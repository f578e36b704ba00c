# A storm of scripts never ended

**Found by** an independent check of the limits.

**How it showed.** At half of the capacity for a sliding log in Lua, a pause of a second left no answer in time, for good.

**The cause.** A call counted as served once it was handed to the runner, whose queue was limited only by bytes and by the deadline. An edge lowered its credit, but a second of slow scripts was too few commands to count as a backlog there.

**The mend.** The runner's queue is under the same rule as the first, and a backlog is also measured in time. [9510](../9510-one-verdict-for-each-queue.md) has the options and the cost.

**Test.** `script.TestAStormOfScriptsEnds` and `admit.TestAStormOfSlowCommandsEnds`, in both of which every request missed before.

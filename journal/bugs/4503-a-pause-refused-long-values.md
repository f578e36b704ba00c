# 4503. A pause refused a pipeline of long values

[3084](3084-a-pause-refuses-a-pipeline-of-long-values.md) says who found it, and has the cause: a delayed acknowledgement stops one write for about 40 ms. **It is still open.**

**Tried.** A long backlog counted as sent at once if it came within 50 ms. On real processes, nine shapes of pipeline were written to a paused edge, three times each. Before that change 6 of the 27 had refusals, and after it none.

**Undone.** An independent check had gateways send 130 commands of 8 KB a second. After a pause of one second they were taken for loaders, and their retry storm never ended. That is worse than a refusal. The model's storms had all passed.

**The same check found an older bug.** With commands of 16 KB or more, such a storm lasts without that change too. A gateway that is always answered before its next write gains no evidence in `weigh`, and nor does a deep one with large writes.
To count prompt answers as evidence might mend both. That was not tried.

# 812. The reader of the log could stop the store

**How it showed.** Found by an independent check of the promises, on real processes. Every test had sent standard error to a file. With a pipe, three replicas and an edge, the coordinator was killed.

- If the pipes' readers had gone, both other replicas and the edge died of `SIGPIPE`.
- If the pipes were full, the new coordinator hung, and the rest answered `CLUSTERDOWN`.

Both break P44. Nothing was lost.

**The causes.** Go ends a program that writes to a broken standard error, unless it ignores or takes that signal. And only audit lines went through a queue; whoever logged any other waited for the write.

**The mend.** Replicas and edges ignore `SIGPIPE`. Their lines go through `spool.Writer`, which has a goroutine write them. Whoever finds it idle waits up to 2 ms, so that a line before a crash is not lost.
A process that ends waits a second for its audit lines, and a second for the rest.

**Tests.** `faults.TestAProcessOutlivesTheReaderOfItsLog` and `TestAReplicaDoesNotWaitForTheReaderOfItsLog`, which both failed before, and the tests of `spool`.

**The cost.** Lines are dropped once 128 KiB wait, which `--log-level trace` can bring about on a slow disk. A crash can take lines that were waiting. A line costs a change of goroutine, which was not measured.
Go's runtime writes a panic itself, so a process that panics still waits for a stalled reader before it ends.

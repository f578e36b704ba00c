# 4550. A reader of a secret file passed for its writer

**Found by** an independent check of the front ends. [4505](4505-a-stalled-writer-of-anothers-file.md) brought it in.

**How it showed.** Another user's secret file, with no last line break, was written in place, read back and given a new time, all between two polls. Every later reload was refused, so a removed admin still logged in.

**The cause.** inotify does not say whether an open is for writing, and reports a change of time as a write. A reader's open and that change made a writer whose close never came.

**The mend.** The watch counts opens and closes, and a write is unfinished only while the count is above zero. Its first form looked at the count only when the write came, so a reader that closed just after the change of time still blocked reloads for good. That too was shown on a real replica.

**The tests** are `auth.TestSettingAFilesTimeIsNoWrite` and `TestAReaderOfANewSecretBlocksNoRemoval`.

**What is left** are two known issues, each with a test. While such a reader keeps the file open, reloads are still refused, which 0.2 did not do. And the count can be too low, since a writer's close resets it and the kernel merges equal events. A stalled writer is then missed, as it always was in 0.2. That is the cost of counting.

**The watch stays.** Without it, every stalled writer of a file that belongs to root makes a short password, and nothing says so. The refusal takes three acts between two polls, is logged, and ends when the reader leaves.

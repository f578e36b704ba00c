# 270. A removed log file ended its replica

**How it showed.** A log file was deleted under a running replica, which later exited with `disk: rename ... no such file`. The runbook promises a repair.

**The cause.** Only the scrub looked for missing files. The ring came round first, and failed to rename the file for reuse.

**The mend.** A file that is being reused holds nothing that is needed. If it is gone, another is made.

**The test.** `wal.TestAFileThatIsRemovedOnceItIsReleasedIsMadeAgain`.

**The cost.** None.

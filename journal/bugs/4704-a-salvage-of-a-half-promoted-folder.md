# 4704. A salvage of a half-promoted folder

**Found by** an independent check of the operator's tools. The disk filled during `promote`, and all the runbook's steps were run again. The salvage replaced the only file with a copy of the half-founded folder, which names no cluster, so `promote` refused it for good.

**Cause.** A salvage takes a folder without a label for one that has lost it.

**Mend.** It refuses a folder that has only the draft of a label, since that has never served. The error says what to run.

**Test.** `TestInitAndRestoreCanBeRepeatedAfterTheyEndAtAnyFile` now tries a salvage after each failure. `promote` founds a folder by the same code. **Cost.** None.

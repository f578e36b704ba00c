# 4603: What the checkers still excused

A checker should excuse only what is proved, and only in the conditions of the proof.

| excuse | now |
|---|---|
| test/outside passed although four rebooted replicas did not serve (P4). | They must *not* answer, as [842](../842-which-starts-must-wait.md) proves. With `--resume-early`, for which P4 is promised, they must. Nothing had checked that from outside. |
| It passed although three rebooted replicas did not serve beside two empty ones (P37, P97). | They must not answer until they are vouched for, and must then. 842 has the run that looks the same. That run has three bad disks, so the wait stays a known issue. |
| It passed if an addition waited for a frozen coordinator in four freezes of five (P41). | One fails the round. The bug is open, and showed in one freeze of ten, so `make outside` will often fail until it is mended. CI does not play that episode. |
| It passed with one group in a hundred undecided. | One fails `make outside`, and is saved. The short round in CI still needs only most groups decided, since a crowded host loses more replies. |
| It accepted a second charge of limits, 30 seconds after a lapsed hold. | Already only in format 8, whose meaning is fixed. Unchanged. |
| test/upgrade accepts `UNKNOWN` for `OOM` around a crash. | Already only in format 7, or through an edge or a client of 0.1. Unchanged. |
| `check` accepts a range of refunds to a bucket. | **Unchanged.** The exact refund is judged under faults only by the trial `refund-to-a-busy-bucket` of test/outside, which has one hold. |

The ledger can no longer mark a check as a known issue.

## More tools are struck at each step

[4020](../4020-standing-checks-of-the-operators-tools.md) left these out. They found no bug, and no mistake was planted to try them.

| test | what it does |
|---|---|
| `archive.TestAnUploadLeavesOnlyWholeBackupsAtEachStep` | Kills an upload with `--keep 1`, or fails its write, at each of 21 writes to a socket. A backup must be left, and each that is listed must be the old or the new. The file is too small to go in parts. |
| `operator.TestAChangeOfTheClusterCanBeFinishedAfterEachStep` | The same for `members set`, and for `activate` with two groups. Success must be true, and a second run must finish the change. No step lies between the last request and its answer. |
| `operator.TestTheRunbooksUpgrade`, `TestTheRunbookRaisesAndLowersTheBounds` | Run the runbook's blocks, also broken off after their first command, with a roll back to the real 0.2. |

Every write to a socket is now a step, since like writes in a row are different requests there.

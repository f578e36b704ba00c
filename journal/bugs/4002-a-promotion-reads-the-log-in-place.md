# 4002: A promotion reads the log in place

**Found by** independent checks of the operator's tools, and of the mend in [3531](3531-a-promotion-erased-a-newer-copy.md).

| `promote` | cause | mend |
|---|---|---|
| refused a file on a read-only mount | It replayed a copy of the folder beside the file. | It needs only the last chosen base, so it reads the log where it lies, and applies nothing. |
| erased a log that was damaged, or that halts, for an older file | It ignored why the replay had ended. | A log that halts is now read to its end. At damage it refuses. |
| refused a partial salvage of that very follower | The follower's record was beyond the damage. | `--partial` gives up what lies there. Without that flag, the only follower of a cluster could not be promoted at all. |
| refused the own file of a split's new founder | The follower's record still named the parent. | It goes by the label, and by whether the file names this disk as a founder. It then fences the child, and never the parent. |
| left the file `forked` | Only the log and the state were erased. | It removes that, or the new replica would not start. |

It also fences the file's voters if those are newer than the ones that this follower last heard of.

**Tests.** `TestAPromotionGivesUpADamagedLogOnlyWhenToldTo`, and `TestAPromotionAfterASplitFencesTheClusterThatTheFolderIsOf`. The founder's case needs a power cut within milliseconds of the split, so that test has no processes.

**Cost.** A promotion no longer needs room or memory for a second copy. Not measured.

# 4904. One damaged record stopped a promotion

**Found by** an independent check of the operator's tools.

**How it showed.** One bit of a follower's `standby` or `label` was wrong, and `promote --partial` refused. Only `restore` was left, which fences nobody, so the old cluster came back and granted a budget again.

**Cause.** Only damage in the log or the state counted as something that `--partial` may give up.

**Mend.** Both files name the cluster and its voters, so with `--partial` either stands in for the other. If both are damaged, the error says what to do. A file that is older than the follower's log is refused as before.

**Test.** `standby.TestAFollowerWithOneDamagedRecordIsPromotedAndFences`. **Cost.** Without `standby`, the report of what is lost goes by the file's time.

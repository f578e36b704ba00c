# 3902. Whole users files stopped an upgrade

**Found by** an independent check of the mends, and a reading of the changelog.

## A user without prefixes

[3403](3403-half-a-users-file-gave-every-key.md) refused any user that was written line by line without `prefixes`, which 0.2 allows. Yet only the user with which a file ends can have been cut.

**The mend.** Only that one is checked. A running process also takes it if the file says of it what is in force, since a refusal would leave just that. So removing a last user works, which was why the check had been widened. The process then warns that it will not start again on that file.

**What is left cannot be mended.** Let a whole file of 0.2 end with such a user. The same bytes are the first part of a file whose next line is `prefixes: []`. If that writer died, a starting process finds the same file and no writer in both cases. It must give every key in one, and none in the other. We keep the safe side.

| option | why not |
|---|---|
| Start without that user | A rolling upgrade would go through, and lock the user out everywhere. A refusal stops it at the first process, with the line to add. |
| Take it at a start if it is old, or has no writer | A writer that died would hand out every key at the next restart. |
| Tell a rename by the file's times | `chmod` moves them too, and editors write whole files in place. |

## Plans in other databases

[3405](3405-select-gave-sixteen-allowances.md) needed `plan_databases` from the first upgraded process on, and 0.2 refuses a file that has it. So no shared file suited both.
The default of database 0 now begins with format 9. The field is added after the upgrade and before the activation, and holds at once. An edge that has not yet heard its cluster goes by the stricter rule.

**The tests** are `auth.TestOnlyTheEndOfAFileCanLookCutShort`, `TestAUserMayBecomeTheLastButGainsNothingThere` and `TestAFileWithoutPlanDatabasesMeansWhatItDidUntilTheUpgradeEnds`. The first two replace `TestAFileThatLoadsStillDoesWithoutItsLastUser`, which required the wide check.

**The cost.** Until the activation, a spender without the field has an allowance in each database, as in 0.2.

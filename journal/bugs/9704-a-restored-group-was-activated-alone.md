# A restored group was activated alone

**Who found it.** An independent check of the operator's tools, with formats 9 and 10.

**How it showed.** In the middle of an upgrade, `restore --beside` put one group in the newest format, beside groups in the one before. The store could no longer be rolled back.

**The cause.** `promote` took its format from `--beside`, and `restore` did not.

**The mend.** Both go by one rule: a group is raised to the format of those that run on, and no further. If that is one which this release does not serve, the restore is refused.

**The cost.** None.

**The test.** `TestAGroupIsRestoredIntoTheFormatOfThoseThatRunOn`, with formats 10 and 11.

# `restore` printed a digest that no replica showed

**Who found it.** An independent check of the mends to the operator's tools.

**How it showed.** A store with accounts had had an outage in format 11. After a sound restore, the runbook's comparison of the printed digest with `status` failed.

**The cause.** The tools take the idle time out of accounts' records as they read a backup, and `restore` printed the file's digest.

**The mend.** `restore` and `promote` print the digest of the state that they have written. So the comparison now holds after a rewind too.

**The cost.** Wherever a restore changes the state, its digest differs from the one that `backup --verify` prints.

**The test.** The end of `TestACallAfterAnOutageIsExportedWithItsTrueEnd`.

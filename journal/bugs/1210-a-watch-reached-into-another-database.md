# 1210. A watch reached into another database

**How it showed.** In database 0, `WATCH "\xff\x00db\x01k"` was taken, and a write to `k` in database 1 then aborted the transaction. Found by a tester, on real processes.

**The cause.** The check of [1096](1096-a-name-reached-into-another-database.md) was made where commands are forwarded, and `WATCH` makes its command by itself.

**The mend.** The arguments are looked at where every command is dispatched, and the refusal is part of the check of rights, which comes before any command is proposed or queued.
As after a `WATCH` of too many keys, the next `EXEC` does not run. A key that was watched in another database before a `SELECT 0` stays watched.

**The test.** `resp.TestNoNameInTheFirstDatabaseIsAKeyOfAnother`, with a second planted bug.

**The cost.** The look at each argument's first byte is now made for the commands that are answered on the spot, too.

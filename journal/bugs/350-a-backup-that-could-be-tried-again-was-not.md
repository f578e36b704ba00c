# 350. A backup that could have been tried again was not

**How it showed.** In a small store under heavy writes, about one backup in four failed with `chunk 1957 of the backup: unexpected EOF`.

**The cause.** The peers had skipped its checkpoint, so nobody vouched for it. `backup` tries again if every chunk came and only the end is missing, and the replica flushes before it breaks the connection so that it can tell. But the wrapper that gives each write a deadline hid the flush, and the last chunks stayed in the buffer.

**The mend.** The wrapper lets the flush through.

**The test.** `admin.TestABackupThatIsCutShortSendsAllThatItHas`.

**The cost.** None.

**The attack.** Somebody else took 30 backups from a store at the least bounds under heavy writes, half of them with one address only. All were whole.

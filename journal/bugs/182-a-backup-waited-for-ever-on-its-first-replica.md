# 182. A backup waited for ever on its first replica

**How it showed.** With the first address cut off from its peers, or frozen, `backup` never came to the four that served.

**The cause.** The replica waited for a checkpoint that could not be chosen, and the tool for the replica.

**The mend.** A replica that knows it has no majority refuses. The stream is rightly silent at times, so the tool asks for the
replica's status beside it. It moves on after 10 s without chunks in which that is unready or does not answer, or after a
minute in which it neither merges nor sends.

**The tests.** `backup.TestOnlyAReplicaThatWillNeverGiveABackupIsGivenUp` and `TestSaveEndsWhenItsReplicaStaysUnready`.

**The cost.** One request for a status each second. A backup from a single address fails if that replica is unready for 10 s, where it used to wait.

**The attack.** Backups of up to 1 GiB under heavy writes on crowded cores were never given up for being slow. Some failed for [another reason](350-a-backup-that-could-be-tried-again-was-not.md).

**Who found it.** The review of the whole store at 617bf51, which these mends began with.

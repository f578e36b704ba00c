# 302. A later checkpoint vouched for a wrong backup

**How it showed.** A replica with a wrong counter gave a backup while its peers' disks were slow. The counter was overwritten, and
another checkpoint was taken. The peers merged straight to that one, all digests agreed, and the backup was made whole with the wrong value.
And if the peers never merged at all, the backup waited for ever: its replica was ready, and had sent every chunk.

**The cause.** Agreement on any later checkpoint counted as agreement on the backup's.

**The mend.** Only its own checkpoint counts. A later one ends the wait with an error, and so does a minute plus four times as long as the
replica's own merge took. `backup` asks the same replica up to three times if only the last record is missing, and then the next.

**The test.** `TestALaterCheckpointDoesNotVouchForABackup` and `TestABackupEndsThoughThePeersNeverMerge`, each with a planted bug,
and `TestSaveAsksAgainIfOnlyTheEndIsMissing`.

**The cost.** A backup may be sent twice. Of 36 backups in a full store among hostile clients and faults, none had needed a later checkpoint.

**The attack.** Backups were taken back to back under load in a small store: two at once, in a bare majority, and from a replica that had just been rebuilt.
All of over sixty were whole at the first try.

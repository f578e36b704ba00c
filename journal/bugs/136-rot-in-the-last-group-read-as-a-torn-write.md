# 136. Rot in the last group read as a torn write

**How it showed.** The power went just after a `SET` was acknowledged, and one bit flipped in one log's last group. With that disk
and two that had been away, the key read as nil, and nothing was logged. A lone replica did the same.

**The cause.** Only the seal after a group showed that it had been durable, and the seal was not synced. Without it, a group that
failed its checksum was taken for a write that had never finished.

**The mend.** No single sync can tell the two apart, since whatever it writes may survive without the rest. So the log's end is
now recorded by a second one, in [the tail file](135-a-garbled-sector-took-acknowledged-commands.md), before anything is acknowledged.
Whatever is wrong before that end is damage. If the tail file is damaged itself, the groups must lead to a seal. The search for
later marks is gone. This holds for any number of replicas and of such disks, and does not rest on a strict start.

**The test.** `wal.TestDamageAfterAPowerCut`, which used to require that the loss happened and now allows none;
`TestRotBesideAGarbledWriteNeverShortensTheLog`; `TestLosingTheEndOfTheRingIsDamage`. `FuzzReplay` no longer lets a log seem shorter.
The planted bugs are "a rotten last group that is taken for a torn write" and "an end of the log that is acknowledged before it is synced".

**The cost.** The second sync, as in the other entry.

**The attack.** Somebody who had not written this went through a tail file that is old, missing or damaged at each step of a write. No single fault shortens
the log. It takes two on one disk, such as an old tail file and rot in the very next group.
That is [now noticed](455-rot-behind-an-old-tail-file.md), or else counts as an old disk.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.

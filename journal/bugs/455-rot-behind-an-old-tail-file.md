# Rot behind an old tail file

**How it showed.** [Entry 136](136-rot-in-the-last-group-read-as-a-torn-write.md) noted it. With an old tail file, and rot in one of the next two groups, a start dropped that group and all after it, and said nothing.

**The cause.** Whatever was wrong just beyond the tail file's end was taken for a torn write.

**The mend.** No group is begun before the last is durable. So where the log ends in anything but a seal, replay looks for a whole group further on, and that is damage.

**What cannot be told.** If the rotten group is the last, the folder is byte for byte one whose last write was torn: an old copy, by one group. It is then treated as any old copy is. Its marker exposes it, and after a
reboot it is one of [the minority that a start allows for](450-two-old-disks-undid-a-debit.md).

**The test.** `wal.TestRotBehindAnOldTailFileIsDamage`. The planted bug is in `starting.patch`.

**The cost.** A start after a torn write reads the rest of the log's files. Not measured.

**The attack.** Somebody who had not written this looked for a sound log that it would refuse, in 7,200 fresh seeds with power cuts and garbled sectors. They found none.

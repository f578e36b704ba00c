# A plan of the abandoned store outranked a change after a rewind

**Found by** the author of [9701](9701-a-rewind-brought-back-older-tiers.md), as the cost of that mend. It was K121, of which [a part is left](10611-a-rewind-in-format-10-gives-no-lead.md).

**How it showed.** After a rewind a plan was changed. Another group was then restored from a later backup of the store whose time had been ahead, and its older change replaced the new one everywhere.

**The cause.** Versions follow the time, and the abandoned time was later than the true one.

**The mend,** in format 11. A restore that rewinds a group gives it a *lead*: the rewind and a year, on top of any lead that it had. Later changes add the lead to the time. No stored version is moved, so the groups' copies compare as before, whichever groups are rewound. The lead is kept as the version of a deleted plan that no command can name, so checkpoints, backups and splits carry it with no new code.

| other ways | why not |
|---|---|
| Lower the versions, or move them | 9701 undid the first, and has why the second fails. |
| Jump ahead when the last version lies in the future | It needs nothing stored, but misses a plan that the abandoned store changed only after the backup. |

**What it costs.** One record in a rewound group, and one more look at a change of a plan. A change that is sent straight to a replica of a rewound group outranks a later one that is sent straight to a group that was not rewound, if no edge has levelled the plan in between. Neither is promised to reach the other group.

**The test** is `groups.TestAChangeAfterARewindOutranksALaterBackupOfTheAbandonedStore`, on real processes. It replaces the one that was expected to fail, which never ran `restore`.

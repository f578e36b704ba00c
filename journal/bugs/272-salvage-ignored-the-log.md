# 272. Salvage ignored the log

**How it showed.** `backup --salvage` found nothing in the folder of a young cluster, and a state hours old in that of a quiet one.

**The cause.** It read only the saved state. A quiet cluster's commands stay in the log for long.

**The mend.** It copies the folder, replays the log there as a start would, cuts, and saves that. The original is not touched.
If the copy or the replay fails, it says so and gives the saved state as before. Commands that the replica did not yet know to be settled are still left out.

**The test.** `backup.TestSalvageHasTheCommandsThatOnlyTheLogHolds`.

**The cost.** It needs room for a copy of the folder beside the file, and memory for the keys. Not measured.

**The attack.** Folders that were killed under load were salvaged whole, and with one file garbled, halved or removed. No state was wrong, and each that was older said so. But it could [write to the folder](352-salvage-wrote-to-the-folder.md).

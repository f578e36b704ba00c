# 352. Salvage wrote to the folder

**How it showed.** `backup --salvage` left a lock and an empty state file in a folder that lacked them, such as one that was named by mistake. It opened every file for writing, which a disk that has been mounted read-only refuses.

**The cause.** It opened the folder as a replica does.

**The mend.** It uses `disk.ReadOnly`, which still keeps a replica out.

**The test.** `backup.TestSalvageWritesNothingToTheFolder`. No read-only mount was tried.

**The cost.** None.

**The attack.** Somebody else salvaged a folder that had been killed under load, whole and with each of its files missing in turn, and traced the system calls.
Nothing there was opened for writing. Each result had every acknowledged write, or said that it lacked the newest, or was an error.

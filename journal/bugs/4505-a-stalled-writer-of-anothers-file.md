# 4505. A stalled writer of another user's secret file

**Found by** checking the proof of [3904](3904-a-stalled-writer-made-a-short-secret.md).

**The cause.** Linux gives a lease only to a file's owner, and secret files often belong to root. So the start of a secret logged in while its writer stalled.

**The mend.** Where a lease is forbidden, the process follows the file and its folder with inotify. A file that has been written to, and not closed since, counts as open.

**Two faults of its first form,** found by an independent check. It watched only the folder, and missed a write through a hard link. And a change of the file's time alone passed for a write without end, which blocked every reload.

**What is left.** A write from before the process could watch the file is not reported. Nor is one from another machine.

**The tests** are `auth.TestAStalledWriterIsNoticedInAnotherUsersFile` and `TestSettingAFilesTimeIsNoWrite`. **The cost** is one inotify instance in such a process.

# 4505. A stalled writer of another user's secret file

**Found by** checking the proof of [3904](3904-a-stalled-writer-made-a-short-secret.md).

**The cause.** Linux gives a lease only to a file's owner, and secret files often belong to root. So the start of a secret logged in while its writer stalled.

**The mend.** Where a lease is forbidden, the process follows the file's folder with inotify. A file that has been written to, and not closed since, counts as open.

**What is left.** A write from before the process first read the file is not reported. Nor is one in a folder that it may not list, or from another machine.

**The test** is `auth.TestAStalledWriterIsNoticedInAnotherUsersFile`.

**The cost** is one inotify instance in such a process. If only the time of such a file is set, without opening it, the file passes for open until it is written again. That matters only if its last line is unended, and the log says so.

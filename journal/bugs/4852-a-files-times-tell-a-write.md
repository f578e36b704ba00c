# 4852. A secret file's times tell a write

**Found by** an independent check of the front ends: see [4550](4550-a-reader-passed-for-a-writer.md), which left two bugs.

**How they showed.** A reader who kept another user's secret file open could get every reload refused, so that removed users still logged in. And a stalled writer was missed if an earlier reader had just left.

**The cause** of both was the count of opens. inotify does not say what an open is for, and merges equal events.

**The mend.** Nothing is counted. A change after an open is a write if the file's `mtime` equals its `ctime`, since a write sets both at once. And a file that is still being written no longer stops a reload. Only its own users stay as they were, with their old rights, and a warning says so. Removing them works too.

**What is left.** `touch -cm` sets both times as a write does, and opens nothing. If it follows an in-place write and a read between two polls, the events and times are those of a stalled writer beside an old reader. We take the safe side for the new secret, and so the old one stays until the file is next closed by a writer. That is a known issue. The other way round, a stalled writer is missed if its file gets an explicit `mtime`, and nothing else, before the next poll. Version 0.2 missed every one.

**The tests** are in `auth/writer_linux_test.go`, with the real inotify. **The cost** is one `stat` for each such file and poll.

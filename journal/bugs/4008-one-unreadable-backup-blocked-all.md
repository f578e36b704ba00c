# 4008: One unreadable backup blocked all

**Found by** an independent check of the operator's tools.

**How it showed.** The storage answered 403 for the oldest backup's `contents.json`. No other backup could be restored, and the schedule saved none.

**Cause.** Since [3507](3507-backups-in-s3-replaced-and-removed-each-other.md) a listing reads every backup's contents, and failed for all but two kinds of error.

**Mend.** Any such error is a flaw of that one backup. It is not counted or removed. If it is the newest, the prefix alone fails, and does not mean an older one.

**Test.** A case of `TestArchives`.

**Cost.** None.

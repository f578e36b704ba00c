# 3502: A verified backup was called malformed

**Found by** an independent check of the operator's tools.

**How it showed.** `restore` exited with "a malformed entry" whenever it moved the time forward past a window that had just been charged. A backup that recorded a lag did so with no flag.

**Cause.** `restore` moved four fields of each entry, from outside the package that knows the encodings. It moved a window's last write and left its end, and a window must end after its last write.

**Mend.** `quota.Shift` has a case for each kind of entry and of record, and any other is an error. It drops a window that is over at the new time. It also moves a watched bucket's version, and leaves plans alone.
[Entry 3510](3510-times-that-a-restore-left-behind.md) has the other times that were missed.

**Test.** `TestAShiftedStateLoadsAndHasNoOldTime` moves random states both ways and loads them. After a move of 400 days it searches every entry's bytes for a number near the old time, in any
encoding. So it needs no list of fields, and finds a time that is added to a record later. Moving there and back was the first idea, but a field that never moves passes that.

**Cost.** None in a running store. That in a restore was not measured.

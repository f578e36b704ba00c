# 3010. WATCH missed a spend

**Found by** independent checks of metering and of the Redis side.

**How it showed.** `EXEC` ran though another client had spent the watched key's allowance, or purged its books.

**Cause.** A change of the books was no change of their key.

**Mend.** In format 9 it is one. It also takes a step of time, which the new check asked for: a missing key's version is only its time. A version includes the key's advances, so a lapse changes it too.

**Test.** `TestAWatchEndsWheneverAReadOfItsKeyWouldChange`. `TestNothingThatAReaderSendsChangesAVersion` passes over the lapse of an advance, as it did that of any hold.

**Cost.** A spend on a key with no counter leaves a small record until the next barrier.

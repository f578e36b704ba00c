# 1173. A stop of all at once saved nothing

**How it showed.** Found by a tester, on real processes, who attacked [1113](1113-a-stop-in-good-order-saved-nothing.md). After a burst, all replicas got `SIGTERM` at once under a light load, and then refused a much lower bound. Nothing was lost.

**The cause.** All resign, so no barrier follows the last fast commands, and no cut can fall after those.

**What was tried.** `Drain` first waited up to 250 ms for a cut, and only then resigned. In the tester's case none of 27 rounds was refused, against 3 of 27 without it.
But a replica whose signal comes after the others have resigned still has no coordinator, and every stop under load would hand over later and write one more delta. The fault suite was not run on that, so it was left out.

It stays part of the [known issue](../../docs/known-issues.md), and `replica.TestAStopOfAllAtOnceSavesABurst` is expected to fail. Stop the load first, or one replica at a time.

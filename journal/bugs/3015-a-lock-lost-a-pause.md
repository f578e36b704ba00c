# 3015. A lock lost the length of a pause

**Found by** an independent check of the Redis side.

**How it showed.** `SET lock owner NX PX 5000` through a replica that paused for 75 ms ended 75 ms early.

**Cause.** A text is set by a draft, which committed an absolute end, and a draft may be 100 ms old.

**Mend.** In format 9 a command that needs the time only to begin lives commits their lengths, and stays timeless. It then runs as late as it has to, as a plain command does. That covers `GETEX`, `INCREX` and `EXPIRE`, also in scripts.
One that reads the time, or the key after that, or that cuts a life with `LT`, must still run at its draft's time, since its reply would otherwise be untrue. Refusing drafts after 30 ms was rejected, since a busy replica would then run each several times.

**Test.** `TestALifeBeginsWhenItsCommitRuns`. Two tests took `SET .. PX` for a commit that must fail at a barrier, and now use `PXAT` for that.

**Cost.** None is known. Fewer commits fail at barriers.

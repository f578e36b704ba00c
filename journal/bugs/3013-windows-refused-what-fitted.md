# 3013. Windows refused what fitted

**Found by** an independent check of metering.

**How it showed.** A window kept an unused estimate once another caller had changed its period. A raise that was refunded made others' grants count for nearly two periods in a sliding window.

**Cause.** A draw knew its window by the end, and only the step of its first amount.

**Mend.** Format 9 knows the window as in [3007](3007-a-close-gave-back-others-use.md), and a draw lists its raises by step in 30 bytes. That holds eight raises under 16,384 each. Beyond that the smallest counts with the one before it, which errs towards refusing.

**Test.** `TestScripts/refunds`.

**Cost.** Thirty bytes for each sliding window of an open hold.

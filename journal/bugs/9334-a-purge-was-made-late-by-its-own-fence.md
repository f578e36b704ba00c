# A purge was made late by its own fence

**Who found it.** An independent check of the mends of the request path.

**How it showed.** Back to back on a busy machine, most purges at a replica were refused under deadlines of 20 and 50 ms. Version 0.4 refused none.

**The cause.** [The mend of deadlines](9305-some-ways-in-skipped-the-deadline.md) judged a purge after its fence, and fences rest between rounds. A flush was not affected, since its fence is part of its first page.

**The mend.** The time of the purge's own fence is left out. To judge before the fence instead would have left the wait for a turn unjudged.

**The cost.** A stall during the fence does not stop the purge, just as one between its pages does not.

**Test.** `resp.TestAPurgeIsNotMadeLateByItsOwnFence`.

The same check noted that the fuzz test of JSON accepted "a field is given twice" for a list of checks without looking. It now requires that error exactly when a check repeats a field.

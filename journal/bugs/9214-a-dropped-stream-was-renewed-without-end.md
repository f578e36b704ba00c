# A dropped stream was renewed without end

**Found by** an independent check that played a new user.

**How it showed.** Five callers hung up on blocking generators that had calls open. They held all of the customer's money for as long as the process was quiet.

**Cause.** Starlette leaves such a generator to the collector, and renewals had no end.

**Mend.** While a call is silent for a lease, Python runs the collector, which ends just the calls that were dropped. In both packages a call that is silent for an hour is no longer renewed, and is still charged when it ends. We did not end it then: that would bill a long job its estimate.

**Cost.** A full collection in each lease, for at most 1% of the time, in a process that has a long silent call. A job that is silent for over an hour must raise `idle`.

**Tests.** In `packages.TestEveryClient`: "a call that falls silent gives up its hold, and is still charged". In Python's `test_process.py`: `test_a_call_in_a_dropped_generator_is_ended`.

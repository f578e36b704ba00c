# A window for each try

**The problem.** Independent checks of the Python and Node packages showed a try that had been given up running after its retry. It lifted a suspension, charged a request that the caller had been told was refused, and charged an id twice once its receipt had ended. The store could not tell such a try from a new command, so no client could mend it alone.

| option | result |
|---|---|
| The client only reports doubt | Its errors become true, but the late try still runs. |
| A latest time on each try | Four of five cases held in a trial. If a connection drops early, the retry is answered before the first try's time is up, and that try still runs. |
| A version in each level, and a receipt for each refusal | Not built. It costs a record for every refusal, and does nothing for tiers. |
| **A start and an end, by the customer's time** | All six cases held in the trial. A retry's window begins where the last one ends, and a customer's time never goes back. |

**The gap in the trial.** The argument needs the retry to leave its time in the customer's record. An error does not, an unknown customer has no record, and a tier has no time. So a refund could get `ERR`, and its first try then run under an older stamp.

- To save the time there too would make a record for each unknown name that anybody sends, and would end "an error changes nothing".
- A tier's version looks like a time, but it is copied between groups and may lie ahead after a restore. Every retry would then be early until the clock got there.
- **Chosen:** such an answer is given only once the agreed clock has reached the window's start. Until then the try is early. No command runs before the agreed clock, so nothing need be stored. It costs those retries up to about a second more. A first try, whose window may start at 0, pays nothing.

**The error is `ERR`, and not `TRYAGAIN`.** An edge sends a command again after `TRYAGAIN`, which cannot help one that is late. It carries the customer's time, since each group has its own, and a client whose clock is off would otherwise miss with every try.

**The window lies behind all other arguments.** Version 0.4 finds any such command malformed and changes nothing, and so does this one in format 10. A proposer refuses it sooner, with a clearer error.

**Tests:** `quota.TestATryRunsOnlyWithinItsWindow`, `TestAnAnswerToALaterTryShutsTheEarlierOneOut`, `TestAWindowNeedsFormat11`, `web.TestATryOutsideItsWindowGetsTheTime`, and the story `windows`.

# What a handler reported after a hang-up was ignored

**Found by** an independent check that played a new user, and one of the clients.

**How it showed.** A blocking generator reported 7,200 in its `finally`, and 2,000 was charged. In Express a report of 30, within the grace, cost the estimate of 2,000.

**Cause.** ASGI ended the call when the application returned, and a later report raised where nobody saw it. Express ended the call as soon as the response was ended.

**Mend.** After a hang-up both wait 5 s for a report. Whatever is reported after the end, beyond what was charged, is charged under a new id. A report of less is logged.

**Cost.** Such a call stays open for up to 5 s more. In Node, late usage no longer goes to `onLost`.

**Tests.** In `packages.TestEveryClient`: "a report after a hang-up is charged"; "what is reported after the end is charged once". Two older tests asserted that a late report raises, or is lost. They now assert what is charged, or that `extend` raises.

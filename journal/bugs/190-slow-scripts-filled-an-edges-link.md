# Slow scripts filled an edge's link

**How it showed.** A reader sent slow scripts with long arguments through an edge, and 11 to 62% of another tenant's plain commands took over 250 ms.

**Cause.** A replica stops reading a link that has 4 MiB unanswered. Only deep pipelines had a limit on their calls, so one user's could fill that.

**The mend.** A pong says how much room the link has. Commands that can wait in a runner get a quarter of the smallest link's, and a user no more than is left free of that. Another quarter is for users who have none in flight. A connection whose call must wait is passed over. A call counts until its replica has answered, even if its client hangs up.

**Tests.** `TestSlowScriptsCannotFillALink`.

**Cost.** One user has at most 512 KiB of calls in flight at an edge or in a Go client, and less if the replicas have little memory. What that does to throughput was not measured.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.

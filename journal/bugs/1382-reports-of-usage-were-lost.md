# 1382. Reports of usage were lost

**How it showed.** Across an outage of 3 s, 330 of 1,000 reported tokens were charged. A flood and a full store lost reports too. Envoy ignores the answer to a report, and never repeats it.

**The cause.** A report was treated as a question: if it could not be answered in time, it did not run.

**The mend.** A failed report is in one of three states, and the error says which.

| state | what is done |
|---|---|
| It surely did not run. | It is added to its key's sum (`envoy/backlog.go`). The sums are sent again, 256 at a time, as new commands. |
| It may have run. | The edge's session repeats it under the same number, for as long as the replicas can know that session (`submit.Terms.Persistent`). Before, it gave up after 5 s. |
| It can never run, or stays in doubt. | It is counted and logged, and not sent again. |

A sum has no number until it is sent, so it can wait through any outage. Only what was on its way when a long outage began ends in doubt.
A connection's commands used to end with it. Now its line stays open while it has reports.

## Options

| question | chosen | not chosen |
|---|---|---|
| Who numbers a report? | The session client, which already does. | The front end: it would need its own sessions, owners and acknowledgements. `TH.ONCE`: an id takes room, which a full store lacks, and it would take some for every report. |
| What is a report? | A charge under a stated `charge: always`, or with an amount that the caller named. | Every hit on a window, since those count always by default. Each flood of made-up visitors would then fill the backlog, and an outage would no longer answer "nothing was charged". |
| What does a late report cost a rate limit? | What it would still cost had it run in time. A bucket is taken to have been empty, so it is never charged too little. | All of it. A visitor who kept to its rate through an hour's outage would then be locked out for an hour. |
| Where is it kept? | In memory. | On disk. An edge has none, and a sync for each report would be a second log. So a killed edge forgets what waits. |

A persistent command is still given up if a replica says that its session has no room, or that the store is full, while another copy is in doubt. Its number holds back the acknowledgements that would make that room.

## The runs

Behind Envoy 1.40.2, with two of three replicas killed for 7 s, 20,116 requests were served, 19,590 of them in the outage. The budget ended exact (`examples.TestEnvoysReportsOfUsageAreChargedOnceThroughAnOutage`).
`session.TestAPersistentCommandGetsItsOutcomeAfterAnOutage` breaks every link under load, and `envoy/reports_test.go` has the rest. Four planted bugs are in `fronts.patch`.

Four clients sent 2.3 million reports on 50 budgets, far faster than the edge could serve them, with a deadline of 20 ms. Meanwhile all replicas were frozen for 7 s, the edge for 6 s, all replicas were killed for 6 s, and two were frozen for 7 s.

| build | sent | charged | counted as lost | the backlog was gone after |
|---|---|---|---|---|
| the first | 2,282,700 | 2,282,576 | 124, `unread` | 38 s |
| the last | 2,290,200 | 2,290,200 | 0 | 0.2 s |

In the first, the outage had spent the budget for retries, which refills at 50 a second. A persistent command now earns one copy every 5 s. The 124 were calls beyond their connection's 4,096 ([1383](../1383-what-no-edge-can-do-in-a-flood.md)).

**A wrong guess.** A descriptor's `unit_multiplier` still had no effect behind Envoy 1.40.2, and the edge was suspected. That Envoy drops the field when it reads a limit from dynamic metadata: the limit on the wire is `08 02 10 01`, two a second.

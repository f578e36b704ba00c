# 6990. The changed tests, read again

**The problem.** The rebuild of the request path loosened or removed some tests. Each old limit was tried again on 9fdfd59f. One that is missed stays as a test that is expected to fail, with a known issue.

| test | old limit | loosened to | measured | now |
|---|---|---|---|---|
| A slower cluster's first wait | two trips | 10 ms more | up to 1.85 trips | the old limit |
| Late requests of a loader's own user | under 100 of 402 | any number | 73 | the old limit |
| Goodput in a storm's first second | 80% | 55% | 80% or more in 23 storms, and 65% in one | the old limit, and a known issue for that one |
| A surge's longest wait | 120 ms | 180 ms | 146 ms | a known issue |
| A standing queue | nothing fails | removed | 3,951 of 20,000 fail | a known issue |
| A loader beside a slow user | a quarter of its rate | removed | three quarters or more | a third |
| Two fifths too much are noticed | in half a second | removed | they are | the old limit, through the queue |

The old tests of a slowed loader told its window that another user was slow. That window is gone, so the new ones have a real user on a busy host.

## Three findings that became known issues

**A folder grows again.** After a crash in a burst, seed 10 shrinks to a lowered bound of 16 MiB and then grows to 16.6. It is not new: on e26063bf seed 14 grows to 18.3. The older story never got there, since it stalls the disks after 500 commands and not 1,500. The cause was not traced.

**A pipe loses its patience.** In the model, a burst on another connection of its user gets 67% of its commands refused if it comes 0.5 s after the pipe began, and none at 1.5 s. So only the first second is open to it, but the loss lasts for as long as the connection keeps sending.

**A report is forgotten at an edit.** A visitor has used 4 of 10, and a report of 3 waits in an outage. It reaches the new key first, and the carry raises that to 4 and not to 7. So 13 hits pass a limit of 10, with only one edge serving. [6201](6201-a-rule-counts-only-with-its-record.md) has the design.

One change came after this reading, and has had no other. `TestPipelinesOfLongRepliesAreSlowedAndLoseNone` ran several undeclared loaders at once, which [may now be refused](6702-patience-is-declared.md), and on overloaded cores two were. Those cases now declare their patience. A loader that is alone still does not.

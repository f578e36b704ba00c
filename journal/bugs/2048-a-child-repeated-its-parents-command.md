# 2048. A child repeated its parent's command

**The bug.** `TH.FORGET` and `TH.PLAN` go to every group. If a split founded a child while one was in flight, the router sent it there too, under a new number.
When the parent had run it before the split, the child ran it twice. The second run could forget an id that had been used again, so that a retry charged twice, or undo a later change of the plan.
[1910](../1910-the-split.md) knew of it, and P141 had it as an exception. It should have been mended then.

| option | |
|---|---|
| answer `UNKNOWN` | Honest, but a split is to fail no request. |
| have the parent's reply say on which side of the barrier it ran | A new kind of reply, which sessions would have to remember. |
| **send the child the parent's own numbered copy** | Chosen. The child has inherited the session, so it runs the command only if it has no reply to it. A Go client behind edges always worked so. |

`route.TestAChildDoesNotRepeatWhatItsParentRanBeforeTheSplit` fails without the mend, and the bug is planted.

# 5151. Room for alerts

**The problem.** At 3,000 refusals a second, 82 of 200 alerts at 80% were lost. They shared both of the feed's limits with refusals: the events that one barrier takes, and the bytes that are kept.

| option | |
|---|---|
| Keep the lanes, and drop pages of refusals first. | The index of each key's last report would lose a refusal and keep nothing, while a replica that had restarted found the older exhaustion. The two would then report differently. |
| Seal alerts and the rest one after the other. | A key's events would come out of order. |
| Tell an alert's page by what is in it. | A page of format 9 may hold only alerts, so a restart would move it to another lane. |
| **Lanes for alerts, numbered among the others.** | A page ends where the kind of lane changes, and an alert's page has one more byte in its name. Each kind of lane has its own index. |

Before a barrier, the larger of the two kinds gives way, which does not depend on the order of arrival. In the feed, alerts are spared while they take at most half.
Lapses are not alerts: a gateway that dies makes thousands at once.

Losses are still marked for budgets as a whole, so the saved head is unchanged. **So a reader is told `dropped` in a flood of refusals, though it has every alert.** A way to read only alerts would need marks of their own.

**Cost.** An alert among refusals takes a page, and splits another: up to 256 bytes more. Not timed.

**Tests.** `TestNoFloodOfOtherEventsPushesAnAlertOut` keeps 200 of 200 among 3,000 other events a barrier, in the smallest feed. `TestNeitherOrderNorRestartsChangeTheFeed` now crosses the change of format.

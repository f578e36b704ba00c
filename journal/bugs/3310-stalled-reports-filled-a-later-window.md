# 3310. Stalled reports filled a later window

**Found by** an independent check of the admitted cases.

**How it showed.** All replicas stalled for 4 s as reports of 150 hits went to them, under a limit of 100 in 3 s. Two windows later the visitor's first hit was refused.

**The cause.** The edge dropped stale hits only while it still had them. A command carried no date.

**The mend.** In format 9 a forced charge of a limit may say when it lapses: at the end of its window, or when its bucket would begin to get over it. A command that comes later charges nothing, and says so.
The edge treats it like any that did not run, so a budget in the same `TH.ALL` is kept and charged.

| option | why not |
|---|---|
| Run the late charge with no hits | Nothing marks a call as a report. A request's own call would be admitted, and count in no window. |
| Refund it afterwards | Visitors are refused in between, and the edge cannot tell in which window it ran. |

The date is at least a second away, so that a failover at a window's end fails no call. A report that is held up for less can still count in the next window, as any call that spans the two may.
An edge only estimates the time, and groups may differ. So if a command lapses in under half a second, or meets a release that cannot read it, it is sent again without a date.

**The tests** are `envoy.TestAReportThatStallsCountsInNoLaterWindow`, `TestAReportIsChargedThoughItsDateIsWrongOrUnwelcome` and `quota.TestAChargeThatHasLapsedChangesNothing`.

**The cost.** Such an op has ten more bytes. A call with reports that stalls for over a second, past its window's end, now fails as in an outage, where it was answered late. The time is not measured.

**An independent check of the mend** found that a call's second round got a fresh date. Every round is now dated from the call's arrival (`TestASecondRoundKeepsItsCallsDate`). That is still when the edge read the call, so reports that wait in the sockets of a paused edge can count in a later window.

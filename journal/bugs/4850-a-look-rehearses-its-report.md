# 4850. A look rehearses its report

**Found by** an independent check of clients. [4510](4510-a-look-never-saw-usage-that-was-stuck.md) mended it for one edge that keeps the report.

**How it showed.** Under a plan with `charge: always`, an account was admitted without end if it was new in a full share, or if the edge's own user lacked the plan.

**The cause.** A look needs neither room for books nor the right to a plan.

**The mend.** A look that would admit is followed by a rehearsal: a report of one hit, in a `TH.ALL` that also takes one key for both a window and a bucket. The replicas judge its rights and its room as they would the report's, and running it can only give `WRONGTYPE`. So it charges nothing, makes no event, and needs no new format. A refusal for room or rights refuses the request. A probe that is shed in a flood now does so too, also a window's.

**What is left.** An edge can vouch only for its own user. If Envoy sends the looks to an edge that has the plan, and the reports to one that lacks it, the first sees just what it would with no second edge. The reports wait there, or are counted as lost.

**The tests** are `groups.TestEnvoyAdmitsNoAccountWhoseUsageCannotBeCharged`, on real processes, and `envoy.TestAnotherEdgeAdmitsNoMoreOfABudgetThatCannotBeCharged`.

**The cost** is a second trip for each look that admits under a plan or `sources`. With three replicas, an edge and the caller on two cores, such a look took 2.6 ms in place of 1.5, and 6,500 passed a second in place of 11,000. A look that refuses, and one at a plain budget, cost what they did.

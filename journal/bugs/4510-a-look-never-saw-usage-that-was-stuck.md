# 4510. A look never saw usage that was stuck

**Found by** an independent check of clients, with a real Envoy.

**How it showed.** Under an allowance of 100, twenty requests of 60 were all admitted. That took a new account in a full share, or a plan that the edge's own user lacked. In the second case the reports were also lost.

**The cause.** A look needs neither room nor the right to a plan. So it passed, the report failed, and the next look found the whole allowance again.

**The mend.** The edge keeps the report in both cases, and refuses that budget's looks until it is charged.

**A fault of the mend,** found by an independent check of it. Reports under plans that the edge lacked filled its memory for ever, and paying accounts' reports were then lost in an outage. Now only 128 budgets wait for a right, and the reports of more are counted as lost, as before (`TestFewReportsWaitForARight`).

**It is still open with several edges.** That check saw Envoy send every look to one edge and every report to the other, and 40 requests of 40 admitted. `TestAnotherEdgeAdmitsNoMoreOfABudgetThatCannotBeCharged` is expected to fail.
A probe, as windows have, would be exact. But a refused spend is an event, so that needs a new command in format 9, and a write for every look. It was not built.

**The test** is `envoy.TestABudgetWhoseUsageCannotBeChargedAdmitsNoMore`. **The cost** is a lock for each look at a budget, which is not measured.

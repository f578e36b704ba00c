# 4510. A look never saw usage that was stuck

**Found by** an independent check of clients, with a real Envoy.

**How it showed.** Under an allowance of 100, twenty requests of 60 were all admitted. That took a new account in a full share, or a plan that the edge's own user lacked. In the second case the reports were also lost.

**The cause.** A look needs neither room nor the right to a plan. So it passed, the report failed, and the next look found the whole allowance again.

**The mend.** The edge keeps the report in both cases, and refuses that budget's looks until it is charged.

**What is left.** Each edge admits an account's first request, and those that come before its report. Beyond the 35,000 keys that an edge keeps reports for, it refuses nothing, and counts the reports as lost.
A probe, as windows have, would be exact. But a refused spend is an event, so that needs a new command in format 9, and a write for every look. It was not built.

**The test** is `envoy.TestABudgetWhoseUsageCannotBeChargedAdmitsNoMore`. **The cost** is a lock for each look at a budget, which is not measured.

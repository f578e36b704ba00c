# 3407. A Go client's change of a plan was not audited

**Who found it.** An independent check of the front ends.

**How it showed.** `SetPlan` and `DeletePlan` left no line in any audit log.

**The cause.** The native port passes encoded commands on, and audited only denials.

**The mend.** It audits each change of a plan that it submits.

**The test.** `server.TestAChangeOfAPlanIsAuditedOnTheNativePort`.

**The cost.** A change through an edge is also in the log of each replica that got a copy, under the edge's user. Each command costs one more look at its kind, which was not measured.

# 4506. A stranger behind an old edge had every plan

**Found by** checking the proof of [3903](3903-an-old-edge-passed-on-every-plan.md).

A replica cannot tell a spender from an admin, if only an edge of 0.2 knows them. That holds, but the side that was kept gave money away. P72 promises that an old release works until a format is activated, and afterwards only that it harms nothing.

**The mend.** In format 9, a script that such an edge passes on has no plans if the receiver's users file lacks its user. A process without a users file refuses nobody, as before.

**The tests** are `auth.TestACallThatAnOldEdgePassesOnHasItsClientsPlans` and `rights.TestAStrangersScriptHasNoPlansBehindAnOldEdge`.

**The cost.** After the activation, such an admin's script gets `NOPERM` for a spend under a plan, until the edge is upgraded or the replicas' file lists the user. That includes the clients of an old edge that has no users, whose name is `default`.

# 3903. An edge of 0.2 passed on every plan

**Found by** an independent check of [3404](3404-a-script-spent-under-any-plan.md).

**How it showed.** In format 9, a spender's script drew on a plan that it lacked, through an edge of 0.2 whose own user was an admin.

**The cause.** Such an edge lists no plans in a call, and the replica knew only the edge's user.

**The mend.** That edge does name its client, as the call's owner. In format 9, a call without a list gets the plans of the spender of that name in the receiver's own users file, if that spender owns one of the call's keys.
A user whom only the edge knows is still not confined: its call has the same form as that of an admin whom only the edge knows. To refuse both would break the admin's scripts.

**The test** is `auth.TestACallThatAnOldEdgePassesOnHasItsClientsPlans`.

**The cost.** A name that is an admin in an edge's file, and a spender in the replicas', has only the spender's plans in scripts on the spender's own keys. Each call on the native port costs one more lookup, which is not measured.

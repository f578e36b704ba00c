# 3404. A script spent under any plan

**Who found it.** An independent check of the guards.

**How it showed.** A spender with `plans: [free]` was refused the plan `enterprise`, but was granted it inside `EVAL`, on a key that it owns.

**The cause.** A call carried its user's rights to each key, and not its plans.

**The mend.** A spender's call lists its plans, and the runner asks the same `PlanList` that `auth` asks. A call that comes ready made on the native port, and claims more than that connection's user has, is left with none.
Forbidding plans in spenders' scripts would have been shorter, but would break programs that follow the reference. Looking the user up at the runner fails for users whom only an edge knows.
An earlier runner cannot read the list, so an edge sends it once format 9 is in force. A replica's own port for Redis has it at once.

**The tests.** `server.TestAScriptHasOnlyItsUsersPlansOnEveryPort`. `resp.TestASpenderCannotHelpItselfToAPlan` had required the grant, and now requires the refusal.

**The cost.** Through an edge whose own user is a spender, a script can use plans only if the edge's list covers its client's. An edge of 0.2 lists none, so its user needs `"*"`.

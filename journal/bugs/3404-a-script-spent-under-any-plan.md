# 3404. A script spent under any plan

**Who found it.** An independent check of the guards.

**How it showed.** A spender with `plans: [free]` was refused the plan `enterprise`, but was granted it inside `EVAL`, on a key that it owns.

**The cause.** A call carried its user's rights to each key, and not its plans.

**The mend.** A spender's call lists its plans, and the runner asks the same `PlanList` that `auth` asks. A call that comes ready made on the native port, is cut down to what that connection's user has.
Forbidding plans in spenders' scripts would have been shorter, but would break programs that follow the reference. Looking the user up at the runner fails for users whom only an edge knows.
An earlier runner cannot read the list, so an edge takes it out of each copy for a replica that has not said that format 9 is in force.

**The first form was wrong,** as an independent check of it showed. It changed calls only in place, so one that claimed too much lost all its plans, which broke edges of 0.2 and edges without a users file.
It also asked for the format in the front ends, where an edge with groups, or one that was starting, gave the wrong answer.

**The tests.** `server.TestAScriptHasOnlyItsUsersPlansOnEveryPort`. `resp.TestASpenderCannotHelpItselfToAPlan` had required the grant, and now requires the refusal.

**The cost.** A call that claims more than its connection's user has is copied, and submitted alone. It was not measured.

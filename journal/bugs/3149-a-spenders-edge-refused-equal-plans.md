# 3149. A spender's edge refused equal plans

**Who found it.** An independent check of the mends of groups.

**How it showed.** A plan was set through an edge of 0.2, and so had another version in each group. An edge that may not write plans refused its spends.

**The cause.** A lower version counted as an old plan.

**The mend.** That of [3143](3143-a-full-group-locked-a-new-plan.md): a group that refuses a copy is behind only if its plan differs.

**The tests.** That of 3143.

**The cost.** None.

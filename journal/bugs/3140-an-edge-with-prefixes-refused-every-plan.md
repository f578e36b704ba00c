# 3140. An edge with prefixes refused every plan

**Who found it.** An independent check of the mends of groups.

**How it showed.** While any group was down, such an edge answered every spend with "the groups have different versions".

**The cause.** The mend of 3106 reads each plan first, and the edge's user could not read a name outside its prefixes.

**The mend.** Whoever may spend under a plan may read its copy. A router that can read no copy goes by the hashes.

**The tests.** `route.TestARouterThatMayNotReadPlansUsesThoseWhoseHashesAgree`.

**The cost.** A spender can see the terms of its own plans.

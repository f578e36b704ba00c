# 3115. A child on a retired voter could not be split

**Who found it.** An independent check of the leads in the core.

**How it showed.** `split` said that a sound edge did not reach the followers.

**The cause.** The edge had two connections to that machine, one for each group, and the tool wanted as many at each follower.

**The mend.** A hello has a number that is the same for all connections of one edge or Go client, and a replica counts those. An edge of 0.2 is looked for by its name alone.

**The tests.** `groups.TestAChildOnARetiredVoterIsSplitAgain`.

**The cost.** Up to ten bytes in a hello.

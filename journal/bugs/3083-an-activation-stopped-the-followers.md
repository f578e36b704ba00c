# 3083. An activation stopped the followers

**Who found it.** An independent check of the operator's tools, on the empty format 9.

**How it showed.** A spare still ran 0.2. `status` said to activate, that succeeded, and the spare exited at every start.

**The cause.** Followers came with format 8, so no activation had met one. It asked only the voters, though each follower reports its newest format.

**The mend.** The activation is refused while a connected follower lacks the format, and `status` names it. A follower that is down holds nothing up, since no voter may wait for one.

**The test.** `upgrade.TestAnActivationWaitsForTheFollowers`.

**The cost.** None.

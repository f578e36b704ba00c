# 3806. An activation overlooked followers

**Who found it.** The first way was a known issue. An independent check of the operator's tools found the second.

**How it showed.**

1. A follower of the earlier release was cut off from the voter that `activate` asked. The format came into force, and it exited.
2. With groups, one had such a follower. The groups before it were activated for good, and the error said that nothing had been changed.

**The cause.** The voter knew only its own followers, and the tool's check of all groups looked only at voters.

**The mend.** A beacon has the newest format of its sender and of that one's followers, so no byte changes. The tool checks every group's followers first, and a later failure says which groups it has changed.

**The tests.** `sim.TestAnActivationNeedsAFollowerThatOnlyAnotherVoterHears`, and `status.TestAnOldFollowerOfOneGroupKeepsAllFromBeingActivated`.

**The cost.** None. A follower that reaches no voter is as one that is down.

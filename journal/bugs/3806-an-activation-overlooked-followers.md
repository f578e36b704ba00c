# 3806. An activation overlooked followers

**Who found it.** The first way was a known issue. An independent check of the operator's tools found the second.

**How it showed.**

1. A follower of the earlier release was cut off from the voter that `activate` asked. The format came into force, and it exited.
2. With groups, one had such a follower. The groups before it were activated for good, and the error said that nothing had been changed.

**The cause.** The voter knew only its own followers, and the tool's check of all groups looked only at voters.

**The mend.** The tool first checks the followers that any voter hears, in every group, and a later failure says which groups it has changed.

**What failed first.** A beacon named the newest format of its sender's followers too. An independent check found that others read it as the voter's own release, so that no fence spread beside an old follower.

**The tests.** `status.TestAnActivationNeedsAFollowerThatOnlyAnotherVoterHears`, and `status.TestAnOldFollowerOfOneGroupKeepsAllFromBeingActivated`.

**The cost.** None. A follower that reaches no voter whose status can be had is as one that is down.

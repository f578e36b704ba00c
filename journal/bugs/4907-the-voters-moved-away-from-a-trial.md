# 4907. The voters moved away from a trial

**Found by** an independent check of the operator's tools.

**How it showed.** `members set` replaced every voter while a first split was on trial. `split` knew only the old ones, so it could not end the trial, and commands of several slots went on being refused.

**Cause.** A change of voters was refused only once a child had been planned.

**Mend.** It is refused from the first step on. A spare may still heal until then, since that keeps most of the voters, and a killed `split --check` should not stop it.

**Test.** `groups.TestTheVotersAreNotMovedAwayFromASplitsTrial`.

**Cost.** After a first split or its check was killed, `members set` needs `split --undo` first, and says so. A voter of 0.2 does not refuse.

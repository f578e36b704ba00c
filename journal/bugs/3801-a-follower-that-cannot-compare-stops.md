# 3801. A follower that cannot compare stops

**Who found it.** [3218](3218-a-follower-gave-up-the-only-copy.md) left the first way open. An independent check of that mend suspected the second.

**How it showed.** Most disks were put back while a follower was away, and it later fetched the voters' state over the only copy of what they had lost. Beside 256 elections, that took either of two things.

1. Eight more cold starts, so that the one at the fork was forgotten too.
2. A voter that had been cut off, had never restarted, and coordinated first. Its term did not count as a cold start. In the simulator that took a broken link between the other two.

**The mend.**

1. A history that has eight cold starts beyond a follower's base may have forgotten one within it. The follower then stops and keeps its folder, as a very old voter does. One that has just been filled is spared, until it is first ready.
2. A term in which most replicas join is a cold start too. Old disks must join, whoever coordinates.

Format 8 stores no cold starts, and stays as it was. To stop there whenever it cannot compare would end every follower that is away for some hours.
Also left: old disks that join in different terms, under coordinators that all never restarted.

**The tests.** `sim.TestAFollowerKeepsWhatTheVotersForgotManyColdStartsAgo`, `TestAFollowerKeepsWhatWasForgottenUnderAVoterThatWasCutOff` and `TestANewFollowerCatchesUpHoweverManyColdStartsOldTheSavedStateIs`.

**The cost.** A sound follower that misses 256 elections and eight restarts of most voters must be emptied by an operator, against P122. No bounded history can tell it from the other.
The simulator remembers 16 terms and one cold start, so its operator does that too.

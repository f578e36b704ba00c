# 3240. A follower passed for a dead voter

**Who found it.** An independent check of the mends.

**How it showed.** A first voter died, and its machine was set up as a spare under the same name. No spare ever took its place.

**The cause.** Since [3215](3215-a-new-disk-passed-for-a-follower.md), any report from a voter's address was a sign of its life.

**The mend.** Only a report from behind the epoch's Stop is.

**The test.** `sim.TestAFollowerAtAFirstVotersAddressIsNoSignOfItsLife`.

**The cost.** None.

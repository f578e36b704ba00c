# 3215. A voter's new disk passed for a follower

**Who found it.** An independent check of changes of members.

**How it showed.** After any change of voters, sixteen followers kept a new disk from catching up, and a spare took its place while it fetched.

**The cause.** A voter that is behind a Stop reads history from a follower's seat, and sends nothing as a voter.

**The mend.** Its call says that it votes, and three seats are kept for such calls. Version 0.2 reads and ignores that part of the call.
Healing takes a fresh report from a voter's address for a sign of life. Its status shows how far the fetch has got.

**The test.** `peer.TestFollowersCannotKeepAVoterFromASeat` and `sim.TestAVoterThatFetchesAcrossAStopKeepsItsPlace`.

**The cost.** A donor shares its read-ahead among 19 seats, so each follower's first window is a sixth smaller. The effect was not measured.

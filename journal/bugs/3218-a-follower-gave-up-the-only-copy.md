# 3218. A follower gave up the only copy

**Who found it.** An independent check of the known rows.

**How it showed.** All voters went back to old disks, and had 380 elections while their follower was away. It fetched their state over its own, which alone had an acknowledged key.

**The cause.** Histories are compared at the end of the shorter one. The voters had forgotten that term, and a forgotten term counted as agreement.

**The mend.** In format 9 a history also remembers its last eight *cold starts*: terms whose coordinator had yet to join, and so voted from its disk. Old disks begin their own history with one.
A shorter base that covers such a term and lacks it has forked. Voters make the same check.

Two other ways were weighed, and not built. To stop whenever it cannot compare would end every follower that is away for some hours, at an election a minute. To set the old state aside needs twice the disk.

**What stays.** The fork is missed if eight more cold starts follow, as well as the 256 elections, or if the voters were resumed from snapshots without a restart.
No history of bounded size can do without some such limit: it would have to check a follower at any of an unbounded number of past places. Format 8 stays as it was.

**The test.** `sim.TestAFollowerKeepsWhatTheVotersForgotManyTermsAgo`.

**The cost.** A cover has up to 16 more terms after it has forgotten, within the same limit of 320. So it forgets more often, and a catalog shares a little less. That was not measured.

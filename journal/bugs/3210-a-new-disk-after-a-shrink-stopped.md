# 3210. A new disk after a shrink stopped as forked

**Who found it.** An independent check of changes of members.

**How it showed.** Five voters were shrunk to three, their flags were brought up to date, and one got a new disk. It exited at every start with "the replicas hold different histories".

**The cause.** It fetched a state of the first epoch, and took that epoch's size from its flags. So the lanes of the fourth and fifth voters seemed closed.

**The mend.** A folder that is formatted after a change is labelled as one of seven voters. It reads the first epoch as that, or as a follower if its flags differ, and either takes every lane.

**What failed first.** The label had no size at all. An independent check of the mends found that the salvage of version 0.2 then leaves the log out, which would have spoiled a roll back.

**The test.** `sim.TestANewDiskJoinsAShrunkClusterWithFlagsThatAreUpToDate`.

**The cost.** None.

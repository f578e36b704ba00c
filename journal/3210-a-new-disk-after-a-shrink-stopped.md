# 3210. A new disk after a shrink stopped as forked

**Who found it.** An independent check of changes of members.

**How it showed.** Five voters were shrunk to three, their flags were brought up to date, and one got a new disk. It exited at every start with "the replicas hold different histories".

**The cause.** It fetched a state of the first epoch, and took that epoch's size from its flags. So the lanes of the fourth and fifth voters seemed closed.

**The mend.** A folder that is formatted after a change has no size in its label, and reads the first epoch as a follower. It keeps its id there, since its marker goes by that. Version 0.2 serves from such a folder in the same way.

**The test.** `sim.TestANewDiskJoinsAShrunkClusterWithFlagsThatAreUpToDate`.

**The cost.** The salvage of version 0.2 cannot replay such a folder's log.

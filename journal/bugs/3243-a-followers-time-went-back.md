# 3243. A slow follower's time went back

**Who found it.** An independent check of the mends.

**How it showed.** Its `TIME` went back by some seconds once no voter served.

**The cause.** It then had only its calendar and its last barrier to go by.

**The mend.** The time that it observes is its floor too.

**The test.** `sim.TestASlowFollowersTimeGoesOnWithoutVoters`.

**The cost.** None.

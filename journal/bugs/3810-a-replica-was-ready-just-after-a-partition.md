# 3810. A replica was ready just after a partition

**Who found it.** A review of the tests that had been eased. One let a read be lost, and tried again.

**How it showed.** A replica that had been cut off for longer than the logs last said that it was ready as soon as it heard the others. It then fetched the state, and the commands that it had taken got `UNKNOWN`.

**The cause.** It counts as caught up while it has been level with its peers within 200 ms. Cut off, it was always level with itself.

**The mend.** Time without a majority no longer counts as being level.

**The test.** `sim.TestAReplicaThatWasCutOffIsNotReadyBeforeItHasCaughtUp`. `TestAnyBareMajorityServesHoweverLongItsReplicasWereAway` has lost its second try.

**The cost.** After a partition of over 200 ms, a replica refuses commands until it is level.

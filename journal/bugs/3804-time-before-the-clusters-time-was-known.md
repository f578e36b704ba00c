# 3804. TIME before the cluster's time was known

**Who found it.** An independent check of the core, by reading.

**How it showed.** A replica that was loading, or had heard no majority yet, answered `TIME` by its own clock. So did an edge before its first pong. `/v1/top` chose its period by that.

**The cause.** `Browser.Now` had no way to say that it did not know.

**The mend.** `Browser.KnowsTime` says so, and both refuse until then.

**The test.** `server.TestAProcessTellsNoTimeUntilItHasTheClusters`.

**The cost.** `TIME` can get `LOADING`, as most commands can.

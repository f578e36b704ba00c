# 3137. A slow election made a group seem down

**Who found it.** An independent check of clients.

**How it showed.** With `--election-timeout 1s`, pausing one replica of a group failed its commands, some with `UNKNOWN`. One cluster only made them wait.

**The cause.** An edge called a group down after a fixed 0.4 s without an answer.

**The mend.** A replica that was given that flag tells it in its pongs, and the edge waits three times as long in addition.

**The tests.** `route.TestAGroupWithSlowElectionsIsGivenTheirTime`.

**The cost.** Such a group holds up a shared connection for that much longer when it is really down.

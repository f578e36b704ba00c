# 3104. A stalled edge lost a plan in a first split

**Who found it.** An independent check of groups.

**How it showed.** An edge's links stalled through a whole first split, with a `TH.PLAN SET` on its way. It answered `OK`, and the child kept the old plan.

**The cause.** The router marked earlier commands as doubtful when it made its new view. If the news and the reply came in one turn, the reply had been taken by then.

**The mend.** That mark is gone. Whenever a group has answered a command that all must run, the router looks at its view, which by then has the news, and passes the command on. So it now succeeds where it got `UNKNOWN`.

**The tests.** `route.TestAnEdgeThatHasMissedTheWholeSplitStillReachesEveryGroup`, which replaces a test that expected that `UNKNOWN`, and `TestAChangeThatAWholeClusterRanReachesItsChild`.

**The cost.** None that was measured.

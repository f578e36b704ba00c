# 3116. A Go client stayed with a cut-off edge

**Who found it.** An independent check of groups. An independent check of clients found the same with an edge of 0.1.

**How it showed.** Calls for one group failed, though the client's other edge reached it. An edge of 0.1 likewise failed a third of the spends.

**The cause.** Those refusals counted as verdicts that every server would repeat.

**The mend.** Such a command is offered to each other edge first.

**The tests.** `session.TestAnotherEdgeIsTriedForAGroupThatOneCannotReach`.

**The cost.** When a group is really down, its commands fail after one round trip for each edge.

# 3117. A Go client got UNKNOWN where OOM was due

**Who found it.** An independent check of the known issues.

**How it showed.** Behind an edge with groups, a write to a full group whose connection had broken ended in `UNKNOWN` after five seconds.

**The cause.** A withdrawal has no key, so such an edge offered none.

**The mend.** The edge sends a withdrawal to every group, and follows a split with it. Any group's outcome is the answer, and otherwise all must have withdrawn the number.
That also keeps an edge with an old map from granting one for a command that ran in the child. Only a client of this release uses it, since it must not withdraw a change of a plan in that way.

**A mistake on the way.** The first form decided to withdraw, and then sent the command itself again. Its test did not look at what was sent, and only the first case showed it.

**The tests.** `session.TestARefusalIsMadeSureThroughAnEdgeWithGroups`. `route.TestAWithdrawalIsNotLeftToTheWrongGroup` now requires the child's outcome, where it required a refusal.

**The cost.** One write in each group for each withdrawal. It still ends in `UNKNOWN` if another group is down, or has ended the client's session.

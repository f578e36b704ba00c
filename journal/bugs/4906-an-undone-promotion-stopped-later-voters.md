# 4906. An undone promotion stopped later voters

**Found by** an independent check of the operator's tools.

**How it showed.** A standby was promoted by mistake, and called addresses at which followers now ran. That was undone as the runbook says. When those followers were later made voters, they all exited.

**Cause.** A follower's process remembered the call for as long as it ran, and nothing showed that.

**Mend.** A follower forgets the call, unless it is still loading or is about to vote. A successor calls five times a second, so one that still runs stops it once it votes.

**Test.** `standby.TestAFollowerThatWasCalledByAMistakenPromotionCanVoteAgain`.

**Cost.** A follower that is called, and is cut off from the successor before it votes, is not stopped. So it was after any restart, and it is the assumption about promoted followers.

# 4501. Denials behind an old edge left no line

**Found** while mending [3905](3905-one-table-of-rights.md).

**The cause.** A replica left a script's denials to the edge, and an edge of 0.2 does not look inside a transaction's reply.

**The mend.** A replica logs all those that it sends to such an edge, which it knows by its hello. They have an allowance of lines apart from those of the edge's own user, so a script that makes denials up hides none of that user's.

**The test** is `rights.TestDenialsBehindAnOldEdgeAreAuditedAndHideNoneOfItsOwn`.

**The cost.** A denial outside a transaction is logged by both the old edge and the replica. The clients of old edges share that one allowance, so beyond ten lines in ten seconds their denials are only counted.

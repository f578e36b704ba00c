# 3914. An old edge passed for a new replica

**Found by** an independent check of the mends.

**How it showed.** In format 9, a new edge in front of an edge of 0.2 answered `ERR malformed command` to every script of a spender that owns keys.

**The cause.** The old edge passes its cluster's format on, so it was sent a list of plans that it cannot read.

**The mend.** A pong of format 9 ends with a mark, which 0.2 neither writes nor passes on. A link without it gets no list, and the replica goes by [the call's owner](3903-an-old-edge-passed-on-every-plan.md).

**The test** is `session.TestAnOldEdgeThatTellsOfFormat9IsSentNoPlans`. **The cost** is one byte in a pong.

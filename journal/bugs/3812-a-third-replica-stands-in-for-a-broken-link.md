# 3812. A third replica stands in for a broken link

**Who found it.** Both ways were known issues since 0.1: see [1460](../1460-the-known-issues-of-0.1-in-full.md).

**How it showed.**

1. After all had rebooted, five sound replicas answered nothing if three links were broken, since none reached all the others.
2. One broken link kept a new disk out of a cluster of three.

**The cause.** A start needs more than a majority. Detours carried only reservations, and not the votes, names or clocks.

**The options.** A detour of its own for each of those would need its own argument for safety. Routing all traffic round any broken link would load the third replica for as long as the fault lasts.
So only a replica that has yet to join asks for a relay, once a peer has been out of reach for two seconds. The protocol already allows for slow links, and for frames that come twice or out of order.

A frame counts only if it echoes a ticket that its receiver has drawn since it started. Otherwise the word that a disk is lost could wait at a paused third replica, and excuse an absence later.

**What failed first.** An independent check broke the link between the two sound replicas of three, and neither asked. A member without a majority now asks too, while it knows of a lost disk.

**What stays.** Two replicas need a third that reaches both. Formats 7 and 8 have no relays, and so keep their detours.

**The tests.** `sim.TestAColdStartServesThoughNobodyReachesAll`, `TestANewDiskJoinsThoughOneLinkIsBroken`, `TestANewDiskJoinsThoughALinkWasBrokenAllAlong`, and `TestColdStartsByRelays`, which adds old and lost disks.

Relays made up for three planted bugs of the detours, so their tests now run in format 8 too. A fourth had slipped onto the new line. It is back, and only its named test need now catch it.

**The cost.** While a replica joins, the third carries one more lane's live traffic. That was not measured.

# 640. An edge's users pushed out each other's scripts

**How it showed.** Found by attacking the mend of [572](572-a-script-was-known-only-where-it-was-loaded.md). A reader loaded 50 long scripts through an edge.
Another user's only script, which had been loaded through that edge too, then got `NOSCRIPT` at every replica.

**The cause.** The replicas kept all that an edge passed on as the scripts of the edge's own user.

**The mend.** The frames name the user, and a replica believes that as far as it does for reads. An edge that it trusts can name any number,
so each user now counts against the cache's room too. A flush by a native frame is now in the audit log.

**The tests.** `edge.TestAnEdgesUsersHaveRoomOfTheirOwnForScripts` and `script.TestACrowdOfUsersStaysInsideTheCache`, with planted bugs in `library.patch`.
`server.TestOneUserOfAnEdgeCannotPushOutAnothersScripts` adds a client that claims another's name. Planted bugs do not reach the processes that it starts, so that one was planted by hand.

**The cost.** Two native frames have new numbers, so a process of the build before ends the connection on which it gets one.
Users for whom an edge may not act still shared its room at the replicas: see [entry 901](901-unknown-users-shared-a-shelf.md).

**The attack.** Somebody else loaded and called 13,000 new scripts through two edges, while each replica in turn was frozen, and one was killed and caught up from an empty folder. None was missed.
Waking all three at once found [761](761-a-short-stall-gave-noscript.md).
The peers' message about scripts was also read and heard 300,000 times, most of them garbled or cut short, with no panic.

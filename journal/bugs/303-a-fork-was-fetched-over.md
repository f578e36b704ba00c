# 303. A fork was fetched over

**How it showed.** Three replicas acknowledged a command and lost power. With strict start off, an old disk let the other side go on without
it, through checkpoints and restarts. A replica that had the command came back, found no log that reached its base, and fetched their state over its own.

**The cause.** [A fork](230-a-fork-ended-in-a-panic.md) was noticed only in an extension that follows the base, or by a member whose Join was missing.

**The mend.** Heartbeats already say how far each lane is taken. Before a replica gives up its state, it stops for a fork if a peer is
further on and yet lacks a batch that is settled here. Its own lane stays open until it joins again, so that covers all that came through it.

**The test.** `TestAReplicaKeepsItsStateIfALaterOneLacksItsBatches`, with a planted bug.

**The cost.** None that matters: one pass over the heartbeats before a transfer.

**What is left.** A closed lane leaves no trace in a state, and to check any earlier base a replica would need a record that grows with
every election. So commands that came only through replicas which have restarted since are missed. The fork has lost them already, and what goes
is the chance to salvage them. `TestAForkInALaneThatHasSinceBeenClosed` shows it, and the README lists it.

**Later.** [Terms](452-a-history-remembers-its-terms.md) have since mended most of what was left.

# 862. One replica spoke for all about a script

**How it showed.** An edge gave `NOSCRIPT` for a script that four replicas had, because it asked the fifth, which had restarted. It kept asking that one, since it had answered last. Found by a review of the code.

**The cause.** The question went the way of a scan, which any replica can answer. But scripts are [no part of the state](572-a-script-was-known-only-where-it-was-loaded.md), so a replica's "no" is only its own.

**The mend.** After a "no", the edge asks all the replicas at once. When most have said no, the others have 50 ms more.

**Tests.** `edge.TestAReplicaThatLacksAScriptDoesNotSpeakForTheOthers` and `TestAMissingScriptDoesNotWaitForAFrozenReplica`, each with a planted bug in `library.patch`.

**The cost.** A `NOSCRIPT` at an edge takes two round trips, and 50 ms more beside a replica that has just frozen. A replica that was cut off during a `SCRIPT FLUSH` is now sure to be asked, so its scripts can still be called.
As with Redis, a replica that restarts has no scripts for its own clients.

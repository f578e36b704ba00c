# Waiting ends were given up after a restore, and stranded by a lost child

**Found by** two independent checks, of suspected losses and of interrupted splits.

**How it showed.** After a salvage and a restore, an edge gave up 20 ends whose calls were all open. After `split --child-lost`, an end stayed with the dead group for ten minutes, in which its customer was refused. Then it was lost.

**Causes.** A restored cluster has a new name, and an edge charges no store but the one for which a report came. And a group's client spares persistent commands when it gives up, even if the group has been disowned.

**Mends.** An end that was left for another name is sent with `IFOPEN`, since only a store that has the call is the right one. If the call is not open, the end is logged with its command. A budget's report has nothing to know its store by, and is still counted and logged.
A disowned group's persistent commands are refused as not run, since its state is thrown away. So budgets' reports go on to the successor too. That also covers a replaced group that was given in `--replicas`.

**Cost.** None.

**Tests.** `envoy.TestLeftEndsAreChargedInAStoreOfAnotherNameIfTheirCallsAreOpenThere` and `route.TestAPersistentCommandDoesNotStayWithAChildThatWasReplaced`.

# A replica fetched a state though its peers had the log

**Found by** an independent test of rejoining, before the release. 0.4 does not have it.

**How it showed.** A replica that had missed 33 to 45 MB of a log of 71 fetched a state, where 0.4 reads the log. Once that was 83 MB in place of 30.

**Cause.** The hint that [spares a load](../10400-a-quicker-rejoin.md) is the `HistoryFrom` of the peers' offers. That is the middle of a log, and was taken for its start. It was also compared with the saved cut, and not with the end of the replica's own log. A replica with an unloaded state then never asked for the history.

**Mend.** After its replay it asks each peer that is ahead for the history, as any replica does. It fetches a state only when all have said no. If a piece comes, it loads its own state after all, and reads the log. A beacon could have named the real start of the log, but those of 0.4 do not, and the answer needs no new format.

**Cost.** A replica in the older half of its peers' logs replays its own log twice. One beyond them waits for a round trip to each peer. If those take over half a second together, it loads its state in vain, as in 0.4. Neither was timed.

**Test.** `sim.TestAHintedReplicaReadsTheLogIfItsPeersStillHaveIt`.

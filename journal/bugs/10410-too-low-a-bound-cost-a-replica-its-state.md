# Too low a bound cost a replica that was behind its saved state

**Found by** an independent test of rejoining, before the release. 0.4 does not have it.

**How it showed.** A replica that was far behind was started with a `--max-disk` too low for its keys. It gave up its saved state to fetch a newer one, found that this did not fit, and stopped. `backup --salvage` then found no checkpoint. 0.4 refuses such a start and keeps the folder. No command was lost, since the peers had them all.

**Cause.** Such a replica [does not load its state](../10400-a-quicker-rejoin.md). The bounds are checked against the keys in memory, so they were checked against none. Too low a `--max-memory` was also refused only after the transfer, though the folder then held the newer state.

**Mend.** A beacon is a hint only if its sender votes, and has no more room for keys than this replica, on disk and in memory. The cluster's state then fits here too. Otherwise the state is loaded and checked, as in 0.4. The size in the saved cut would not do, since it says nothing of memory.

We read the other checks that a load and a replay make:

| check | without the load |
|---|---|
| The changes and the deltas of a replay fit the bounds | Nothing is applied, so there are none. |
| The unsettled batches fit the memory and the log | It is still made. The memory that the keys would take is really free. |
| The saved chunks are sound | Those that are kept are checked by the load after the transfer. Damage leads to a fetch either way. |
| The machine does not panic | A halted replica also gives up its state once the others have gone on. |

**Cost.** A replica whose bounds are smaller than those of all its peers loads its state in vain, as in 0.4.

**Test.** `driver.TestOnlyPeersWhoseLogsHaveMovedOnSpareALoad`.

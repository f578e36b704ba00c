# 3119. The catalog took a folder past its bound

**Who found it.** An independent check of the leads in the core.

**How it showed.** A child with long prefixes passed `--max-disk` by 30 KB after a hundred restarts of a peer. So did a replica in the simulator's split with seed 211.

**The cause.** Two things. The catalog is bounded by a number of deltas, but after each Join a cover repeats the group's whole ownership.
And a merge was paced only by bytes, so any number of small deltas could gather while it ran.

**The mend.** A delta counts once more for each 256 bytes of cover that it does not share. A merge is due when as many deltas have come as the catalog has room for. Nothing that is stored changes.

**A wrong guess.** The long covers were taken for the cause of the seed too, and it still failed with them mended. It had 75 deltas of 80 bytes of cover, against a limit of 16.

**The tests.** `checkpoint.TestLongCoversKeepTheCatalogInItsRoom`, `sim.TestManySmallDeltasKeepTheCatalogInItsRoom`.

**The cost.** Earlier merges in those two cases. It was not measured.

# 3616. What the mends of SETs and of room left

**Found by** an independent check of the mends.

**Transactions with a SET got `ERR`.** [3600](3600-a-set-of-format-8-is-logged-in-a-commit.md) sent each to a runner, whose commit has room for about 500 keys. One that has a `DEL`, an `EXPIRE` or a `WATCH` takes a step anyway, and is now logged as it is: `TestATransactionThatTakesAStepAnywayIsLoggedAsItIs`.
The rest still get `ERR` if they are that large. To log them plain would bring the loss back, unseen. `TestALargeTransactionWithASetRunsInFormat8` is expected to fail.

**A full tenant stalled the others on its connection to an edge.** Their median was 3 s, and had been 0.9 s before [3602](3602-a-replica-reads-before-it-says-oom.md). The connection joined both tenants' commands in one transaction, which got `OOM` and went again one part a round trip.
After that it now joins no commands on different keys for the next 8,192, and the median is 19 ms. `TestAfterARefusedTransactionOtherKeysAreNotGathered`. With a deadline of 100 ms, the first such transaction still gets 2% refused in two runs of three, against 47%. Skewed writes may wait a few more round trips meanwhile, which was not measured.

**A false alarm of a stray.** A hold, a `SET` and a hold inside one commit logged that the balance might be wrong. A command that has taken a step disowns all that it drops, so it is no longer noted. The last row of the first test shows it.

**Still open: a pipeline's own key.** A command that follows the write of its key may be looked up before that has run. It gets no read after that write if it has waited for a claim already, nor on a lone replica. That struck 3 to 5 of 30 shares as they filled, against 11 before 3602. A second wait that keeps the pipeline's order was not built. `TestAPipelineCanUseTheKeyThatItMakes` is expected to fail.

**Still open: a script's stale branch.** After the read, the same commit is judged again, though its draft was made from an old value. To run the script again whenever its keys have changed would turn `OOM` on a hot key into a hundred runs and `TRYAGAIN`. `TestAScriptNeedsNoRoomForWhatOnlyAnOldValueWouldWrite` is expected to fail.

**Smaller.** Beside a busy key, a transaction with a `SET` took 14 to 19 ms in format 8 with a plan, against 3 ms under 0.2. A lapsed call's name outlives `--max-id-life` if its limit does, and `backup` counts it among the open holds meanwhile.
A look under a plan still needs the margin if its key has no counter. What [3601](3601-a-close-pays-with-what-it-frees.md) left is now listed, with `TestACloseInATransactionNeedsNoRoomForALimitThatHasEnded`. The simulator's older story of a `SET` in one batch is back beside the new one.

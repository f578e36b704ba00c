# 3237. A panic in the machine

**The problem.** Every replica applies the same log. So one broken invariant ended every process, and again at each start, and a salvage replayed into the same panic. [3001](3001-a-set-between-two-holds-stopped-every-replica.md) was such a case.

**The decision.** `Machine.Guard` turns any panic into an error, and the replica treats it as it does damaged memory: it drops the machine, and opens its folder again.
If the replay panics too, it replays once more, one command at a time, to learn the place. It then stays up without a machine, and `status` names that place.
It is refilled if a majority of the others work for two seconds on end, and takes only a state from beyond that place. Otherwise an operator salvages a folder with `--skip`, and restores.

**Other ways.**

- Recover, and answer that command with an error. It is half applied, and another replica may have answered it.
- Let each replica skip it. Replicas that have loaded a checkpoint at different times may not all panic, and would then differ. One salvaged folder cannot.
- Carry each command's place to the worker. That costs every command something, and the machine prepares several at once, so it would not be exact.

**What failed first.** A refilled replica read the peers' logs from their last cut, met the command again, and halted for ever. Hence the state from beyond the place.

**The tests.** `sim.TestAReplicaServesAgainAfterAPanicThatDoesNotRecur`, `TestAReplicaThatHaltsAloneIsFilledFromTheOthers`, `TestReplicasThatAllHaltStayUpAndKeepTheirFolders`, and `replica.TestASalvageNamesACommandThatPanicsAndCanLeaveItOut`.
They plant the panic through the trace, so none runs on real processes. The simulator fails on any panic that was not planted.

**What stays.** A panic while the saved state is loaded still ends the process. One that only a running replica meets, as in a sweep, makes it open its folder again each time.

**The cost.** A salvage applies one command at a time. That was not measured.

# 3807. A panic in a load

**Who found it.** [3237](3237-a-panic-in-the-machine.md) left it open.

**How it showed.** Only with a planted panic: the process ended, at every start.

**The cause.** Chunks are loaded by several goroutines, outside `Machine.Guard`.

**The mend.** Each step of a load catches its own panic, and the replica halts as it does for a command. It is refilled only with a later state than the one that it could not load.

**The test.** `sim.TestAReplicaWhoseLoadPanicsStaysUp`.

**The cost.** None.

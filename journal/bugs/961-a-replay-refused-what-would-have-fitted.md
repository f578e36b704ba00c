# 961. A replay refused what would have fitted

**How it showed.** After a burst of `MSET` on 3,000 keys, some rest and a clean stop, a replica refused to start with `--max-disk` lowered from 1 GiB to 16 MiB. Before [entry 900](900-lowered-bounds-were-passed.md) it had started.
Found by a tester, on real processes.

**The cause.** An extension must be applied whole, and was weighed at the most that it could change. With short keys that is many times what it does change.

**The mend.** Where a replay would have refused, it applies one command at a time, and goes by what has really changed (`replica/lowered.go`). It gives up only before a command that might pass the bound.
Every start that was accepted before runs as it did.

**The test.** `replica.TestABoundCanBeLoweredAfterABurstThatFits`, with planted bugs in `saving.patch`.

**The cost.** Such a replay is slower. That was not measured.

**What is left.** An extension that really changes more than the new bounds have room for is still refused. So is one that only might, if it comes from a peer after the start.
That is a [known issue](../../docs/known-issues.md), which `TestABoundCanBeLoweredAfterAnyBurst` shows. [A save at each clean stop](1113-a-stop-in-good-order-saved-nothing.md) has narrowed it, but cannot end it: the peers go on under the old bounds while the replica is down.

# 3108. A split stranded a hold over several slots

**Who found it.** An independent check of the leads in the core.

**How it showed.** A `TH.HOLD` on two untagged keys was open during a split. Its close got `CROSSSLOT`, it lapsed, and the call was free.

**The cause.** `split` looked only at the commands that came while it watched.

**The mend.** Before a first split each voter also finds the open holds that may span slots, and watches on until they have ended, for up to `--wait`. A close that crosses slots then runs, and stops the split.
If such a hold lapses or stays open, the split is refused unless it has `--abandon-holds`. The time between the watch and the trial is now watched too.

**Why it cannot be exact.** A hold's record has its budgets' keys, but only a hash of its limits' keys. So every hold with a limit is suspect, and an application that abandons such holds needs the flag.

**The tests.** `groups.TestASplitStrandsNoHoldThatSpansSlots`.

**The cost.** A first split walks the table once, and takes as long as the longest open call.

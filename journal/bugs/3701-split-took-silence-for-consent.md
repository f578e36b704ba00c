# 3701. `split` twice took silence for consent

**Who found it.** An independent check of the mends of groups.

**How it showed.** With voters of 0.2, `split` said that it waited for open holds, and stranded one. And after a split that was killed late, a request for other slots only finished the old one, and exited with 0.

**The cause.** A voter of 0.2 passes over the request to look for holds, and its answer was read as "none". A run that resumed never compared its request with the split in hand.

**The mend.** A voter says that it has looked, and a first split is refused unless all have, or it has `--abandon-holds`. One new voter would not do, since an old one stops watching before the holds have ended.
A run whose `--slots`, `--tenant` or `--to` differ from the unfinished split's fails, and changes nothing.

**The tests.** `upgrade.TestUpgrades`, "and a split"; `groups.TestASplitThatIsKilledAfterItsReleaseIsOnlyFinished`.

**The cost.** A first split waits for the end of a rolling upgrade.

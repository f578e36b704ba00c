# 3803. Slightly fast clocks were not overruled

**Who found it.** [1680](../1680-anchors-that-have-only-waited.md) had it as a cost, and a review of the assumptions listed it.

**How it showed.** Four machines rebooted 50, 120 or 240 ms fast, and waited. The one that had stayed up was heard before they served, and time still led by all of that.

**The cause.** A firm anchor overruled only those that were a quarter of a second ahead of it.

**The mend.** It now overrules any that is certainly 30 ms ahead, which is what P115 allows.

**The test.** `sim.TestAnAnchorThatStartsLateOverrulesClocksThatAreSlightlyFast`.

**The cost.** A firm anchor that is itself behind by a long message delay now makes keys end late by that. Format 7 has no ranks, and stays as it was.

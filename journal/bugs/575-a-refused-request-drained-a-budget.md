# 575. A refused request drained a budget

**How it showed.** Found by sending 4,000 random calls to a full store, with every kind of rule, after the mend of
[550](550-a-full-store-switched-envoys-limits-off.md). A call looked at a window that had no key, and charged a budget under `charge: admitted`.
It got `OVER_LIMIT`, and the budget was charged all the same, at every retry.

**The cause.** The edge found out that the window had no room only after the other limits had been charged.

**The mend.** Such a look goes first, with the other checks that can refuse from outside the `TH.ALL`, and so does the question of its room.

**The test.** The story `envoy/testdata/full_store`, which failed without the mend.

**The cost.** One more trip for a call that has both such a look and a limit that is all or nothing. Not measured.

**The attack.** Somebody else planted the old order, in `fronts.patch`, and the story caught it. Reading the probe found [645](645-a-probe-counted-as-a-refusal.md).

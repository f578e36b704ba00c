# 9006: A debt of 1 made a promotion last

**Found by** an independent check of plain keys. [5500](5500-a-debt-could-still-expire.md) knew of the long hold.

**How it showed.** `SET promo 100 PX 2000`, a `SPEND` of 101 and its `REFUND` left 100 with no expiry. So did a debt on the missing key after the promotion had expired, or a close of a hold of over a day.

**Cause.** A debt dropped its key's expiry, and nothing could bring that back.

**Mend.** In format 11 the debt parks the expiry, in the word that had it. If a close, a lapse or a refund makes the debt good, it applies again, even if it has passed. A key that its debt has made counts as long expired. The day of grace and the mark of a long hold are gone.

Three things made this hard:

- **A lapse ends a debt with no command.** The first sketch unparked in `Store.Load`, which the sweeper and the loader use too, so replicas would have saved different states. Now only commands and listings do. The record itself ends with its last hold, which every replica and the filter of saved states can work out alike. A counter whose holds are still being loaded never ends.
- **Adds no longer commute** on such a key, since 5 and -5 end the mark in one order only. 5500 gave up on that. But an add can answer `Again`, as at a deadline, and come back as a write. No blind add sets or clears the mark, so all replicas agree on which do.
- **A top-up beside holds.** The sketch forgot the parked expiry at any top-up, so 1 and a released hold left 996 for good. Now, if the holds have more than the debt, a top-up in time leaves the expiry parked, and a later one forfeits them.

**A wrong guess:** that only closes, lapses and a `SPEND`'s refund raise a balance. So does the refund of a plain debit, which Envoy sends. It left a record that had ended before its own last write, and the random tests of commuting and of cleaning up both caught that.

**Cost.** An add to a key in debt takes a second round. `DBSIZE` counts a key that a lapse has ended until its last hold ends, or a write meets it.

**What is left.** A refund cannot tell which counter paid, so one that follows a top-up still gives an expired credit back: K66. Two mends were worked out on paper only. Books could hear of each `SET`, `DEL` and expiry, but a key without a plan does not know its books. Or they could note the expiry of what pays. That takes 30 bytes that their price lacks, has no room for two promotions, and denies a refund if the expiry is later put off.

**Tests.** `TestNoDebtMakesACreditLast`, `TestWhatPaysADebtLasts` and `TestDebtsEndAlikeHoweverAMachineIsSweptLoadedOrDrafted`. The checker has the new rules: `TestModelAcceptsDebtsThatAreMadeGood`, and `sim.TestDebtsBesideHolds`.

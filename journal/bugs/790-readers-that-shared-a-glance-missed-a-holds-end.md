# 790. Readers that shared a glance missed a hold's end

**How it showed.** In a review of [621](621-a-readers-script-held-up-the-writers.md). A hundred read-only scripts shared one glance, and a hold ended among them.
The later ones were told a `TIME` past its end, and a balance from which it was still missing. The error lasted for up to a millisecond of the cluster's time.

**The cause.** Each call in a draft has a microsecond of its own, but holds are copied as they stand for the first. A later call that has missed an end used to fail its commit. In a glance it has none.

**The mend.** A glance runs its calls only up to the first whose keys have a hold that ends before its time. The rest wait for the next.

**The test.** `script.TestCallsThatShareAGlanceSeeAHoldEndOnTime`, which has a planted bug.

**The cost.** One more round trip for those calls, as a failed commit would take, and a second lookup of each key. Speed was not measured.

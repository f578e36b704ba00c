# 904. A share was passed in the first moment of a fault

**How it showed.** A replica admitted a fifth of what was left of a share, and was cut off. The others filled the share within 100 ms, and its command then landed on top. Found by a review of [entry 620](620-a-replica-that-was-cut-off-passed-a-share.md).

**The cause.** Room was kept only for a peer that was known to be silent.

**The mend.** It is kept for every peer, all the time: a fifth of what was left when that peer was last heard (`quota/unseen.go`). Each beacon frees what its sender turns out not to need.
The first try refused what did not fit, and so gave `TRYAGAIN` to a lone client that made one key at a time. Such a command now steps aside among the bidders until the next beacons.

**The tests.** `quota.TestCommandsThatAreHeldUpCannotPassAShare`, which used to be expected to fail, and `replica.TestAShareHoldsInTheFirstMomentOfAFault`, with planted bugs in `tenants.patch`.

**The cost.** Between two beacons a tenant can take only a fifth of what is left with the margin. That slows only one that would be full within 150 ms. Its commands wait up to 30 ms, and some get `TRYAGAIN`.
No format changed. Speed was not measured.

**Still open.** The others take a peer to have applied as much as they had when they heard it. One that lags sees more room than that.
To close it, beacons would have to say what their sender sees of each tenant, or how far it has applied. [Entry 945](945-a-replica-that-lagged-saw-room-that-was-gone.md) built that. Nor is the room for a silent peer added to that for the others,
since half of what is left would then be refused for six seconds after each crash.

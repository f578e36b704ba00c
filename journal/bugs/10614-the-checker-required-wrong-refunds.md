# The checker required wrong refunds

**Found by** an independent check of [10605](10605-a-refund-paid-an-expired-credit-into-a-later-counter.md), by reading.

**How it showed.** The checker's rule for refunds did the store's own sums. So it required the wrong answers of K66, K240 and [10612](10612-a-refund-made-an-overdrawn-promotion-last.md), and would have failed a store that mended them.

**The mend.** It keeps bounds on what may go to no later counter, and allows every amount between them. For K66 and K240 that takes in both the right answer and the known wrong one. The answer of 10612 is refused. Two things that it had required without a document are now in the manual: a later counter gets the other payments first, and the reply counts all that the books bill less.

The new random test then failed a right recording. The search took a counter whose expiry a debt had put off for one that time cannot change, and so never tried a lost top-up before that expiry. It now does.

**What it costs.** It no longer says which payments a partial refund has used up. A refund with over a thousand possible outcomes can be undecided, and never passes unexamined.

**Tests.** `check.TestARefundMayLeaveWhateverTheDocumentsAllow` is written by hand, with both bounds of each case. `TestModelAcceptsRefundsToOverdrawnCredits` runs the store.
